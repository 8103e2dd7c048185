# No etcd member could start after TMPDIR was emptied

Finding: `purged_tmpdir_one_host`. Found by the author of an acceptance case, a model.

**Symptom.** The next crash ended the job.

**Cause.** A member's directory was created inside the job's scratch directory, which no longer existed.

**Fix.** It is created in `TMPDIR` itself. The store of a job on one host is [another bug](purged-tmpdir-store.md).

**Cost.** None.

**Test.** The script.
