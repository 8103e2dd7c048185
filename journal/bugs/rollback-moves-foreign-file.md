# The rollback moved another program's file with an older directory

Finding: `rollback_moves_foreign_file_with_older_directory`, from the tester of stop and resume, a model.

- **Symptom.** The user's plot in `archive-3` returned to `current` with its directory, and ended in another archive. The status was 0.
- **Cause.** The plan reversed a rename with all entries. It detected foreign ones only in a directory that the job had created since the snapshot.
- **Fix.** The record of a directory's rename has a checksum of each name below it, and the plan refuses any other name. The same holds for a directory that the job has moved out of `$TMPDIR`.
  One checksum of all names was the first idea. It could not name the foreign file, and would have refused for good after the user had deleted one.
- **Exceptions.** A name with an earlier record is proved by that record. Python's bytecode and the names of unlinked open files on NFS and FUSE have none, and move.
- **Cost.** Each rename of a directory after a snapshot lists its tree, and stores 8 bytes per name.
- **Test.** The finding, and `renamed_older_directory_does_not_move_foreign_files` in `tests/resume/foreign_files_test.py`.
