# Robust and process-shared mutexes failed after a restart

**Finding.** From reading, after [the fix for private mutexes](identifiers-after-restore.md), by a model.

**Symptom.** A contended robust or process-shared mutex with priority inheritance aborted or hung a restored rank. The exit of a restored
thread did not give `EOWNERDEAD` to the next owner of its robust mutexes.

**Cause.** These mutexes hold the owner's first identifier. The C library uses shared futexes for them, which the restored process did
not emulate, and the kernel compares that identifier with the real one when a thread exits.

**Fix.** The emulation covers shared futexes and dead owners. A restored process traps `exit`, and walks the thread's robust list itself.

**Cost.** One trap per exiting thread after a restart. Such a mutex does not work with an unrelated process any more, also for new threads.

**Test.** `robust_mutex_after_restart`.
