# A restart lost file locks, or waited for those of a paused predecessor

**Findings.** `fcntl_lock_after_restart`, `flock_of_paused_node` and `hdf5_lock_of_paused_predecessor`, by the testers of
contracts, restarts and clients, all models.

**Symptom.** A restarted rank held one of its three record locks. After a pause of its node, a replay blocked in `flock`
until the rank was lost, and HDF5 could not open its file again.

**Cause.** A checkpoint saved only `flock` locks, and a replay repeated only the last lock call of each open file
description, with its blocking mode. `HDF5_USE_FILE_LOCKING=FALSE` did not reach a restored process, which has its first
environment.

**Fix.** A checkpoint, and the record of each call that can change a lock, has all locks as `/proc/self/fdinfo` lists them. The
successor takes the last set without blocking, and repeats that while `/proc/locks` shows a holder other than the
predecessor. After 2 s without such a holder it continues, and a non-blocking `flock` on that file succeeds until the
process really gets the lock. A write is synced and logged before a lock call that follows it.

**Cost.** A lock call reads the process's descriptors, and after a write it waits for one round trip. A holder on another
host cannot be told from the predecessor.

**Tests.** `OpenFileTest` with `lock_file_ranges`, and the findings' scripts.
