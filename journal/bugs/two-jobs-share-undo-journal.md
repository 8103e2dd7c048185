# A resume rolled back another job's results

Finding: `shared_directory_rolls_back_other_job`. Found by the tester of the operator's tools (a model).

**Symptom.** Two jobs had one snapshot directory. The resume of the first removed the finished result of the second, and exited with 0. The second job could also fall back to
the snapshot of the first.

**Cause.** Both wrote their records to `DIR/undo`, and no record named its job. `SnapshotFallback` took any manifest in DIR.

**Fix.** Each lineage has its own journal, and the fallback needs a manifest of its own attempt. `remove_old_journal` and the revocation of lock holders are deleted. See
[the decision](../decisions/snapshot-lineage.md).

**Cost.** Two more `fsync` calls for each entry that a node adds to the journal.

**Test.** The script, and `test_fallback_ignores_snapshot_of_other_job` in `tests/resume`.
