# A backup that rsync had restored counted as the original

Finding: `restored_backup_counts_as_original`. Found by the tester of the operator's tools (a model).

**Symptom.** The resume repeated outputs, and exited with 0.

**Cause.** Only the inode of the `.generation` file told a copy from the original. rsync keeps that file, which never changes.

**Fix.** The identity includes the inode and the birth time of `heads`, which each record changes and rsync therefore replaces. So does the ID of a host's own disk. A restore that
overwrites that file in place, or a rollback of the file system, is still not detected.

**Cost.** None.

**Test.** The script.
