# A repeated wrapper overwrote the log that it had rotated

The tester of the wrapper fixes, a model, found it.

**Symptom.** Under `mv log log.old; ./solver >log`, a restart replaced the earlier job's `log.old` by the first part of the new log, with status 0.

**Cause.** The guard does not protect the file of a redirection, which the restore rewrites, and so it allowed the rename.

**Fix.** Such a rename keeps a target from the earlier run, as other renames do.

**Test.** `wrapper_rotates_redirected_log`.
