# A program outside the job takes a failed rank's file lock (open)

Finding: `outside_program_takes_failed_ranks_lock`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** A rank and `flock(1)` each incremented a counter under its lock. After a crash it was 1, with status 0.
- **Cause.** The kernel releases the lock with the process, and only the job's ranks report their locks.
- **Fix.** None was built. The kernel keeps no history of a lock. Comparing the locked file at the restore would catch this script, but not a separate lock file, and the rank's own unlogged writes change it too.
- **Test.** The finding's script shows the bug, and its control passes.
