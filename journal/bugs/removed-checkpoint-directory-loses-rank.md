# A removed checkpoint directory lost a protected rank

Finding: `removed_checkpoint_directory_loses_rank`, by the tester of membership (a model). It is a regression of [the late creation of a log's file](crash-exhausts-open-files.md).

**Symptom.** After `rmdir` of the checkpoint directory and one crash: "its replay failed: cannot create a file".

**Cause.** The first use of a short input log is in the recovery, which reads it for a new backup and opens it for the replay. Both created its file, and the error failed the checkpoint.

**Fix.** A log of under 64 KiB stays in memory, and is read from there. The input that takes it to that size creates the file at once, so an error shows while the rank is healthy.

**Rejected.** Creating the file when its checkpoint is selected takes two more descriptors per worker, which the earlier fix had saved.

**Cost.** Up to 64 KiB of memory per checkpoint. Without its directory, a rank becomes unprotected when its log reaches that size, which can precede its next checkpoint.

**Tests.** The finding, `CheckpointStoreTest.ShortLogIsReadWithoutItsDirectory` and `CheckpointStoreTest.ShortLogBecomesThePrefixOfItsFile`.
