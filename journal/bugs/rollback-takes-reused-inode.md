# Without birth times, the rollback took another program's empty file for the job's

Finding: `rollback_takes_foreign_reused_inode`. It was a remainder of [an earlier fix](rollback-removes-empty-foreign-file.md), which its author (a model) had noted from reading.

- **Symptom.** The job had removed a lock file, a lock directory or an older file, and another program's empty file had got that name and inode number. The rollback removed it, or wrote the older file's bytes into it, with status 0.
- **Cause.** The intents proved that the job had created a file with that number, and nothing said that this file was gone.
- **Fix.** A call that removes the last name of a file without a birth time has a durable result. It voids each creation and write of that number which precedes it in the same process or before an earlier barrier.
  A file with the identity of a removed older one needs its own proof too. The rollback notes the identity of each file that it creates, which no removal voids.
- **Rejected.** NFS file handles, which FUSE lacks and the server's own processes do not see. Counting creations and removals, which refuses the job's own file once a result is missing or the job removes another program's file.
- **Cost.** One more durable append for each removal on such a file system. The intents have a new kind and a new field; only their own build reads them.
- **Remaining.** A failure of all hosts between the call and its result, and a removal by another process than the creator before the next barrier. The file then moves to the backup, as before.
- **Test.** The finding, on FUSE over ext4. It has not run on NFS.
