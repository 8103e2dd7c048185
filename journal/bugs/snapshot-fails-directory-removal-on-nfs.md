# On NFS, a snapshot made the program's `rmdir` fail

Finding: `nfs_snapshot_fails_directory_removal`, by the tester of the operator's tools (a model).

- **Symptom.** Without any failure, a rank that removed its previous restart directory got `ENOTEMPTY` in 2 or 3 of 15 steps, and the job ended with 0.
- **Cause.** A node of that host had the removed file open for its checksum, so the NFS client had renamed it to `.nfsXXXX`.
- **Fix.** The node holds a shared `flock` on the journal's directory while it has a batch of files open. A rank's call that fails with `ENOTEMPTY` only because of such names is repeated while that lock is held, for at most 120 s.
  On NFS the lock of a directory is local to the client, as the hidden name is, and all nodes of a host see it.
- **The first fix was wrong.** It waited for the lock after every `ENOTEMPTY`, so a paused reader blocked healthy ranks. The tester of the rollback (a model) found that: `paused_snapshot_reader_blocks_rmdir`.
- **Rejected.** A wait before each removal, which would stall every such rank in each snapshot. Waiting until the hidden name is gone, which stalls if another program has the file open.
- **Still open,** from reading: a listing in that time shows the hidden name, and a subprocess's `rmdir` is not repeated.
- **Tests.** The finding, which failed 3 of 4 runs before the fix and none of 3 after it, and `directory_removal_awaits_file_reader`, which covers the rank's part without NFS.
