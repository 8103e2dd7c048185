# A reused inode number suppressed an undo record

The tester of stop and resume, a model, suspected the first form from reading. The developer who reproduced it, a model, found the second.

- **Symptoms.** Another program removed a new output, and created an input that got its inode number. The job consumed and removed that, and the rollback did not restore it.
  And a job on ext4 removed a directory with the file `value`, and created another with the same file. After a resume that file had each line twice, with status 0.
- **Cause.** A rank omits what it has recorded since the snapshot, and knew files and directories by device and inode number alone.
- **Fix.** The key has the birth time, or on NFS a hash of the file handle. That of an entry also has the whole path.
- **Remaining.** A FUSE file system without birth times that reuses inode numbers still has the first form. No test has run on NFS.
- **Cost.** Two more system calls per write to a file after a snapshot, beside its intent.
- **Test.** `directory_that_reuses_an_inode` and `removed_input_that_reuses_the_inode_of_an_output` in `tests/resume/restored_files_test.py`. The random test missed both, because its shared file system reuses no inode.
