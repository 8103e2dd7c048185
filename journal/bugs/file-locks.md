# A restart lost file locks, or waited for those of a paused predecessor

**Findings.** `fcntl_lock_after_restart`, `flock_of_paused_node` and `hdf5_lock_of_paused_predecessor`, by the testers of
contracts, restarts and clients, all models.

**Symptom.** A restarted rank held one of its three record locks. After a pause of its node, a replay blocked in `flock`
until the rank was lost, and HDF5 could not open its file again.

**Cause.** A checkpoint saved only `flock` locks, and a replay repeated only the last lock call of each open file
description, with its blocking mode. `HDF5_USE_FILE_LOCKING=FALSE` did not reach a restored process, which has its first
environment.

**Fix.** A checkpoint, and the record of each call that can change a lock, has all locks as `/proc/self/fdinfo` lists them. The
successor waits for the last set. A write is synced and logged before a lock call that follows it.

The first fix continued without a lock after 2 s, so the lock was free once the predecessor had gone
(`successor_lacks_file_lock`, from a model's review of that fix). Now a process that locks a file opens a memory file with a name
from its image. A successor kills the processes of its host that have this file, which frees their locks. It waits up to
300 s for any other holder, and then fails with the path. Only HDF5's `flock` is still skipped, if another host holds it and the
file has HDF5's signature. That equals `HDF5_USE_FILE_LOCKING=FALSE`, which restarted ranks are documented to have.

**Cost.** A lock call reads the process's descriptors, and after a write it waits for one round trip. A restored process
that locks a file reads the descriptors of its host's processes once. The job waits while a failed host keeps a lock, 90 s on NFS.

**Tests.** `OpenFileTest` with `lock_file_ranges`, `ARestoreDoesNotContinueWithoutARecordLock`,
`OnlyAnHdf5FileContinuesWithoutALockOfAnotherHost`, and the findings' scripts.

## Another rank took the lock before the successor

**Finding.** `file_lock_lost_during_failure`, by a tester (a model). Three ranks incremented a counter in a file under `flock`. The holder's node crashed,
the others ran their sections, and the successor continued with its logged read: the counter was 1, with status 0.

| Option | Verdict |
|---|---|
| Compare the locked file's size and change time | A lock file can guard other files |
| Every restored lock is unverified | Loses a rank's own SQLite database and PID file, which are exact |
| Take a Tidemark lock before each file lock | Ranges and `LOCK_NB` would block or deadlock |
| A replicated table of holders, which an acquirer consults | Exact, but each lock call takes two replicated round trips, and it is a new part of the protocol. Not built |
| A restored lock conflicts with any other rank's lock of that file, earlier or later | Chosen. It reuses the table and the conflict search of the common directories, and costs three system calls per lock call |

The key is the inode number alone, because an NFS server and its clients can disagree on the birth time. A reused number can only make a result unverified.
