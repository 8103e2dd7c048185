# Equal inode numbers on two file systems make the rollback refuse

Finding: `equal_inodes_on_two_mounts_refuse_resume`, by the tester of the operator's tools (a model). It is open.

- **Symptom.** The job has written one file on each of two file systems without birth times, and both have one inode number. The resume is refused, and changes nothing.
- **Cause.** `InodeIdentity` names no file system, so the intents of both files are merged.
- **Fix.** None was built. Device numbers differ between hosts, and NFS and FUSE report no file system ID. A hash of the mount point would separate the two files, but also one file that the job reaches through two bind mounts.
