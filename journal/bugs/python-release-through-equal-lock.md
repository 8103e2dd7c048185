# Python commits half of a critical section that another Lock object releases

Finding: `python_release_through_equal_lock`, by the tester of the clients (a model).

- **Trigger.** `Lock(i).acquire()`, and `Lock(i).release()` in a `finally` clause through which an exception passes.
- **Symptom.** Expected: nothing is committed, and later synchronization raises. Actual: all ranks read half of the section, with status 0.
- **Cause.** Each object keeps the exception handlers of its own acquire, and a new one takes those of its construction.
- **Fix.** The package keeps the handlers by lock ID.
- **Test.** The finding's script.
