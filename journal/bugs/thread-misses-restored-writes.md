# After a restore from an interval checkpoint, other threads read pages without the rank's uncommitted writes

Found by the tester of the core (a model). Interval checkpoints introduced it.

- **Symptom.** A rank had uncommitted writes and computing threads, printed a line, and failed before its next commit. The threads then read zeros where the rank had written ones, and the job ended with status 0.
- **Cause.** The threads run while the initial one applies the saved writes page by page. Its faults made whole windows accessible with the committed contents, so a thread that came later took no fault, and did not wait for the session lock.
- **Fix.** `PageProtection` withholds all rights from the kernel until the last write is restored. The writes go through the alias. Each restored window costs one more fault.
- **Rejected.** Keeping the threads suspended: the restore starts threads, and a suspended one may hold the C library's locks.
- **Tests.** `thread_misses_restored_writes`, and `PageProtection.WithheldRightsNeverReachTheKernel`.
