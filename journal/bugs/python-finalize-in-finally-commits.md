# Python's finalize() in a finally clause commits half of a critical section

Finding: `python_finalize_in_finally_commits`, by the tester of the clients (a model).

- **Trigger.** An exception leaves a section between `acquire()` and `release()`, or a phase, and passes `finally: worker.finalize()`.
- **Symptom.** Expected: nothing is committed, as with the `Worker`'s block. Actual: all ranks read half of the section, with status 0 if the exception is caught.
- **Cause.** Only `Worker.__exit__` and `Lock.release` look for an exception.
- **Fix.** `finalize()` raises in a handler for an exception raised since the acquire of a held lock, or since the start of the open phase.
- **Test.** The finding's script.
