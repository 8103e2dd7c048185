# The journal's hard link kept a replaced file alive

Findings: `nfs_snapshot_keeps_replaced_file_readable`, by the tester of outside assumptions; `nfs_rollback_skips_replaced_file`, by the tester of sites;
`undo_link_makes_stop_unrestorable`, by the tester of the operator's tools; `snapshot_fails_when_program_removes_file`, by the tester of a user's workflows (all models).

- **Symptom.** On NFS, other hosts read the old version of a replaced file, and the rollback took it for restored. A stop could not be resumed if another rank had the file open.
  Where no link kept a removed file, the snapshot that was reading it failed.
- **Cause.** The link kept the inode valid, and its link count above 0. The rollback used cached lookups.
- **Fix.** A removed file is always copied, with its group, time and extended attributes. The rollback revalidates each lookup. A snapshot reads a file from the records after `ENOENT` or `ESTALE`.
- **Cost.** One copy of each removed or replaced file per snapshot; see [the decision](../decisions/rollback-plan.md).
- **Test.** The findings' scripts, and `copy_of_removed_file_keeps_its_names_and_attributes` in `tests/resume/foreign_files_test.py`.
