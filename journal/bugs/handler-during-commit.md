# A signal handler that runs during a commit makes it unreplayable

Finding: `handler_during_commit_loses_rank`, by the tester of races in shared memory (a model).

- **Symptom.** An idle thread runs a handler that sets a shared flag while the rank encodes its diffs. The rank counts
  as protected, but its replay diverges at that commit, and the job ends with 1.
- **Cause, from reading.** `Checkpointer::begin_commit` decides against a commit checkpoint before the written pages are
  protected. A handler ignores `are_wakeups_deferred`, so its store enters this commit and its event only the next one.
- **Fix.** The handler of another process's or a timer's signal records its event, and then waits while that flag is set.
- **Test.** The finding's script.
