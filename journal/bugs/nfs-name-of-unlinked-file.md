# On NFS, a failed rank's unlinked file stayed in its directory

**Found by** the tester of outside assumptions, a model. After a power loss the rank's later `rmdir` failed with `ENOTEMPTY`, and the job ended with 0.

**Cause.** A client renames an open file to `.nfsNUMBER` instead of removing it, and only that client removes the name.

**Fix.** A successor removes that name when the rank has closed the file, or exits, as the failed client would have. The first idea was to match the inode number, which the name contains. But servers reuse those at once,
and other ranks keep their temporary files in the same directory. The checkpoint or log therefore has a hash of the file handle, which includes the inode's generation.

The first fix removed it at the restore, and so had to leave it if another host might have the file open. The tester of that fix, a model, showed the rest.

**Tests.** `nfs_unlinked_file_outlasts_crash`, `nfs_unlinked_input_outlasts_crash`. **Cost.** One listing of the directory per unlinked file in a restore or a replay on NFS.

## After a resume

**Found by** the tester of the operator's tools, a model: `nfs_unlinked_file_outlasts_resume`. All hosts lost power after the snapshot, so no image or log had the file, and the rollback took its `.nfs` name for another program's file.
98936ca6 had removed the whole new directory.

**Fix.** On NFS, the result of each removal has the hash of the file's handle. In each directory with a record, the rollback first unlinks the `.nfs` names with such a hash. **Cost.** One listing of each of those directories.
**Remaining.** A power loss between the removal and its result leaves the name. The test needs a virtual machine, and no quick one covers it.
