# A job with a frozen `TMPDIR` did not warn

Finding: `frozen_tmpdir_stalls_recovery`. Found by the tester of the operator's tools, a model.

**Symptom.** The job counted as healthy, although it could not record a failure.

**Cause.** The periodic check of `LocalStore` only read.

**Fix.** `LocalStore::verify_storage` writes 0 bytes on a detached thread, and fails if that takes over 1 s. A recovery waits for the thaw, as F7 says.

**Cost and limits.** Each check starts a thread. A node whose write is blocked cannot exit before the thaw.

**Test.** The finding's script shows the warning. One crash still ends the job, which is the open finding `crash_with_frozen_tmpdir`.

**Considered, not built.** `/dev/shm` cannot be frozen, and [now serves](local-store-refuses-tmpdir.md) where `TMPDIR` refuses mappings. As the default it would split the store
of nodes in containers that share only `TMPDIR`.

**Tried, not kept.** With the store always in `/dev/shm`, `crash_with_frozen_tmpdir` passed in one run, so nothing else in that recovery needs `TMPDIR`. Even if only `tidemark run`
chose that place, a replacement node in another PID namespace would no longer find the store, and a full `/dev/shm` would refuse a job that starts today. A symbolic link in `TMPDIR` has the
same two faults. Two copies cannot be swapped atomically. A freeze normally ends, and the job then recovers.
