# A resume removed or truncated the results of other jobs

Findings: `rollback_removes_other_jobs_results` and `renamed_case_directory_skips_rollback`, by the tester of the operator's tools (a model);
`rollback_truncates_appends_of_other_job` and `rollback_changes_other_run_at_same_path`, by the tester of a user's workflows (a model).

- **Symptom.** With status 0, a resume moved a finished job's directory to its backup, cut that job's lines from a common table, or rolled back another run at its former path. In a renamed directory it rolled nothing back.
- **Cause.** The rollback applied each record to whatever was at its path.
- **Fix.** [A plan](../decisions/rollback-plan.md) checks the identity of each directory, and proves each discarded byte by the checksum of a write. `mkdir` is undone by `rmdir`.
- **Cost.** See the decision.
- **Test.** The findings' scripts, `tests/resume/foreign_files_test.py` and `tests/snapshot/write_evidence_test.cpp`.
