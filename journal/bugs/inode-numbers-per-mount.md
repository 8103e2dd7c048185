# A rank was lost where inode numbers differ between hosts

**Finding.** `inode_numbers_differ_between_hosts`, by the tester of the restart fixes, a model. It was a regression of
[the check for replaced files](reopened-files.md).

**Symptom.** On FUSE without `use_ino`, a rank that moved with an open file was lost: the file "was replaced by another file".

**Cause.** `is_same_file` compared the inode numbers of different mounts, each of which had assigned its own.

**Fix.** A `FileLocation` names its mount if the numbers may be the mount's own: on SMB, and on FUSE if the inode number equals the
node ID in the file handle. On another mount, a different number is then accepted if the birth times are equal. Without those,
an input must have its size and modification time, and an output is identified by its path. SMB was not run.

**Cost.** Two more system calls per `open`. On such a file system, an input that has changed in place loses the rank. The
file system reports nothing that tells an output from [its replacement](replaced-output-on-fuse.md).

**Test.** The finding's script.
