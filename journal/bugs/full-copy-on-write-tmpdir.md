# One crash ended a job on one host whose TMPDIR was a full Btrfs

Finding: `full_copy_on_write_tmpdir`. Found by the author of `LocalStore`, and confirmed by the tester of its fixes (models).

- **Symptom.** Each swap failed with `ENOSPC`, and the job ended after `--unavailable-timeout`.
- **Cause.** Btrfs needs new blocks to overwrite allocated ones.
- **Fix.** The store sets `FS_NOCOW_FL` on its empty file.
- **Limits, from reading.** ZFS has no such flag, and a later Btrfs snapshot makes each block copy once more.
- **Test.** The finding, which is `slow` because it requires Btrfs.
