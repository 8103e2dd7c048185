# A stopped job committed half a step and exited with 0

Finding: `stopped_job_commits_half_a_step`, by the tester of the clients (a model).

- **Symptom.** After `SIGTERM` to the launcher, handlers that called `sys.exit(0)` finalized in the middle of a step. Rank 0 read that state.
- **Cause.** The launcher sends its nodes `SIGINT`, after which they refused no commit.
- **Fix.** Such a node refuses the finalization. It still accepts releases and barriers, with which ranks can agree on a last step.
- **Cost.** A job that would have finished within the grace period exits with the signal's status.
- **Tests.** The finding's script.
