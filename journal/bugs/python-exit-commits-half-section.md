# `sys.exit(0)` after `Lock.acquire()` committed half a critical section

Found by two testers of the clients (models).

- **Symptom.** A Python worker exited between `acquire()` and `release()`, for example in a signal handler. Its writes committed.
- **Cause.** Only a `with` block or a `finally` clause noticed the exit, and the `Worker`'s block then finalized.
- **Fix.** The package knows which locks the worker holds, and such an exit fails with "cannot commit", as it does in a `with` block.
- **Cost.** A program that holds a lock on purpose must call `finalize()` before `sys.exit(0)`.
- **Test.** `bindings.Python.SuccessfulExitFinalizesExceptInCriticalSection`.
