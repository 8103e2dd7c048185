# A backup's full disk and one crash lost committed pages

Finding: `k22_full_backup_disk`, by the tester of known issues (a model).

- **Symptom.** Under `--replication replay`, the pages could not be rebuilt if their node crashed while it was still sending them.
- **Cause.** One failed write made all files of the shard unusable, and later inputs were dropped.
- **Fix.** An error damages only its own checkpoint. Inputs that the disk refuses stay in memory until the primary has removed the
  protection, and a replay then reads a copy of the log in memory.
- **Cost.** Up to a quarter of `--memory-limit` for those inputs, and that copy during a rebuild.
- **Test.** `CheckpointStoreTest.FullDiskKeepsTheStoredCheckpointAndAllItsInputs`, and the finding's script.
