# A rank that is restored from its first checkpoint omits a commit checkpoint

Finding: `second_crash_loses_threaded_rank`, by the tester of races in shared memory (a model).

- **Symptom.** A rank whose threads share a queue is killed before its first commit, and again after it. The second
  replay diverges at commit 1, and the job ends with 1.
- **Cause, from reading.** `Checkpointer::write_checkpoint` saves the `PageLogPolicy` before it sets the checkpoint's
  cost, so the first image has the cost 0. `select_thread_rule` takes that for a rank without checkpoints.
- **Fix.** A restored process whose policy has that cost measures its image.
- **Test.** The finding's script.
