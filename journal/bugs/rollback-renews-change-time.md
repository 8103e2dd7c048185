# Replacing a large input made the resume unverified

Finding: `replaced_large_restart_file_is_unverified`, by the tester of the operator's tools (a model).

- **Symptom.** The rollback restored a restart file of 65 MiB, and the check then reported that it had another change time.
- **Cause.** A large input has no checksums. The job's own change and its rollback both renew that time.
- **Fix.** Each record has the time from before its change. After a file's earliest record, the rollback stores that time with the present one, and the check accepts such chains.
- **Cost.** One small file in the journal for each such input.
- **Test.** The finding's script.
