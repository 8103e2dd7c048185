# The watchdog ended a healthy replay of a long interval

Finding: `long_interval_with_progress_output`, by the tester of restart (a model).

- **Symptom.** A replay "made no progress" and was ended. Under `--replication replay`, committed pages were lost.
- **Cause.** A replay reports progress at commits, but its timeout grew only with the longest time between two inputs. Each output is an input of the log.
- **Fix.** The store measures from the last commit. A stuck replay of such a rank is detected later.
- **Test.** `CheckpointStoreTest.OnlyACommitEndsTheTimeThatBoundsAReplay`, and the finding's script.
