# Equal inode numbers on two file systems made the rollback refuse

Findings: `equal_inodes_on_two_mounts_refuse_resume`, by the tester of the operator's tools (a model), and `equal_inode_hides_removed_file`, from that tester's reading.

- **Symptom.** The job had written one file on each of two file systems without birth times, and both had one inode number. The resume was refused. If it had created one and removed the other, that one was not saved.
- **Cause.** `InodeIdentity` names no file system, so the intents, the saved ranges and the marks of both files were merged.
- **Fix.** An intent or a mark of a file without a birth time has the file's path, as a record does. The reader takes its own device number of the nearest directory above that path that still exists. No rename or link leaves a file system, so any of a file's names will do.
- **Rejected.** An ID in the identity. Device numbers differ between hosts, and NFS and FUSE report no file system ID. A hash of the mount point differs between bind mounts, and between hosts that mount at different levels.
- **Cost.** The path in each such intent, and one `stat` per directory for the reader. A file that the job writes through two mounts with different device numbers now counts as two, so its resume can be refused (from reading).
- **Tests.** The findings.
