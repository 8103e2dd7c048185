# A directory that the rollback had kept was listed, or moved

Findings: `kept_directory_shifts_numbered_outputs` and `rollback_renames_directory_with_foreign_file`, by the tester of stop and resume (a model).
Both came with [the plan](../decisions/rollback-plan.md), which keeps a new directory that has another program's files.

- **Symptom.** With status 0, a job that numbers its outputs by a listing skipped numbers, and a user's plot stayed under the temporary name that its directory had once had.
- **Cause.** Only calls with a path found the directory absent. The plan reversed the rename before it learned that it must keep the directory.
- **Fix.** `getdents64` omits it. The plan is refused if a kept directory would not stay at its present path.
- **Cost.** One `statx` per listed directory while one is hidden.
- **Not fixed.** A directory that precedes the snapshot is renamed back with the files that another program has added (`rollback_moves_foreign_file_with_older_directory`). The record of the rename would need the names of its whole tree.
- **Test.** The findings' scripts.
