# A new file got the inode number of an open scratch file

**Finding.** `fortran_scratch_unit_inode_reused`, by the tester of the clients, a model. Its script was lost, so the test was
written from the name.

**Symptom.** After a restart, an open unlinked file had another inode number, and a new file could get its first one.
libgfortran finds a file's unit by that number.

**Cause.** The kernel frees an unlinked file with the failed process, and the restore creates another.

**Fix.** `stat` reports the first identity for the rebuilt file, and adds 2^52 to the inode number of any other file that has
that identity.

**Cost.** After such a restore, each `stat` searches the descriptor table. Directory listings still have the kernel's
numbers.

**Test.** The finding's script. Without the fix it showed the changed number, but no reuse.
