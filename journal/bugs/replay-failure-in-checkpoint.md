# A replay that fails inside a checkpoint hangs the job

Finding: `replay_failure_in_checkpoint_hangs`, by the developers (models). `test_renamed_file_is_shortened_in_place` timed out in 2 of
63 runs on a busy machine.

- **Symptom.** A restarted rank whose output file was truncated neither continues nor fails.
- **Cause.** The restored outputs are checked before the first live call, commit or checkpoint. The checkpoint did so under the worker's
  mutex, which the report of the failure needs too. It also checked only the sizes.
- **Fix.** `prepare_call_checkpoint` makes all checks of `check_outputs_restored`, before the threads are suspended.
