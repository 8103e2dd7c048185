# A query found a restarting rank's file lock free

Finding: `lock_query_misses_restored_lock`, by the tester of the operator's tools (a model).

- **Symptom.** After a resume, a rank tested with `F_GETLK` a lock that another rank had not restored yet. It found the lock free, and the job had status 0.
- **Cause.** Only a call that took a lock counted as an access of it.
- **Fix.** A query that finds a lock free counts as an access of the requested type, so the job is unverified. One that finds it held has the undisturbed result.
- **Test.** The finding.
