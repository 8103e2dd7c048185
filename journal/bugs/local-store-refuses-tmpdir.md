# A job on one host was refused if TMPDIR lacked hard links or shared mappings

Findings: `tmpdir_without_hard_links`, `tmpdir_without_shared_mappings`. Found by the tester of the store's fixes, a model. A regression of
[the preallocated store](purged-tmpdir-store.md).

**Symptom.** With `TMPDIR` on FUSE, the start failed with "Read-only file system", or with a message about `ulimit -v`.

**Cause.** `LocalStore` needed `link` and `MAP_SHARED`. The directory store had needed only `rename`.

**Fix.** The file is allocated under its final name, with `flock`. Where the mapping is refused, the job uses the directory store as before.

**Cost.** A node that is paused inside the allocation delays the start of the others. Without shared mappings, one crash still ends a job
whose `TMPDIR` is emptied or full (from reading).

**Test.** The scripts.

The open finding `emptied_tmpdir_without_shared_mappings` shows a remaining case. The auditor of the known issues, a model, wrote it.

**The remaining case.** Where `TMPDIR` refuses shared mappings, the store's file is now in `/dev/shm`, and that finding passes. Such a job needs a writable `/dev/shm` that its nodes share.
