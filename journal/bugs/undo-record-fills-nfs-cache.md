# On NFS, an undo record made a rank overwrite its neighbor's bytes

Finding: `nfs_undo_record_loses_adjacent_write`, by the tester of the operator's tools (a model).

- **Symptom.** After a snapshot, ranks on different clients overwrote disjoint strips of one file. Bytes at the strips' boundaries kept their earlier values, with status 0.
- **Cause.** The record read the old bytes through the page cache. The client extends a write to the whole page if that is cached, and so wrote stale bytes over another host's.
- **Fix.** On NFS, whatever opens a job's file in order to read it uses `O_DIRECT`: the ranks' records and comparisons, a snapshot's checksums, and the rollback, which also writes that way.
- **A wrong guess.** The first fix still read through a readable descriptor of the program, because the client reads that page before a write anyway. But the checksums cached the whole file, long before those writes.
  The tester of the rollback (a model) found that: `nfs_checksums_lose_write_of_read_write_file`.
- **Rejected.** `POSIX_FADV_DONTNEED` after the read, which races with the other ranks of the host.
- **Cost.** Those reads always reach the server, and a rollback needs one round trip for each write that it compares. It was not measured.
- **Tests.** The two findings, which need a virtual machine. No quick test covers them, and other shared file systems were not examined.
