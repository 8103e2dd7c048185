# A removed sparse file was copied densely

The tester of stop and resume, a model, found it by reading.

- **Symptom.** Removing a file of 32 MiB with 7 bytes of data put 32 MiB into the snapshot directory.
- **Cause.** A record had every saved byte.
- **Fix.** A record whose range of up to 4 MiB has only zeros stores its size. The rank still reads the holes.
- **Test.** `removed_sparse_file_keeps_its_holes_group_and_acl` in `tests/resume/restored_files_test.py`, which is also the first test of a restored group and ACL.
