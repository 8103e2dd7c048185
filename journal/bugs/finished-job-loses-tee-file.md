# A resume of a finished job truncated the files of its `tee`

Findings: `resume_of_finished_job_truncates_tee_file` and `resume_of_copy_truncates_tee_file`, by the tester of the operator's tools (a model).

- **Symptom.** A job whose only outputs were those of a wrapper's `tee` had finished, and was resumed by mistake. Its files went back to the snapshot. So did those of a running job, when a copy of its directory was resumed.
- **Cause.** The checks for a finished job and for a copied directory applied only if the journal had records. The truncation of such a file needs none.
- **Fix.** Both checks ask whether the rollback would change a file, which includes those.
- **Tests.** The findings.
