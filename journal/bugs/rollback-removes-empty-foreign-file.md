# The rollback removed another program's empty file or directory

Findings: `rollback_removes_foreign_empty_file` and `renamed_link_makes_rollback_unverified`, by the tester of the operator's tools (a model).

- **Symptoms.** The job had created and removed a lock file and a lock directory, and another program held both at the resume. The rollback removed them, with status 0.
  And a file that the job had created, linked and removed made a resume unverified.
- **Cause.** The rollback proved a file only by its bytes, and did not know which files the job had created.
- **Fix.** Each creation of a file or a directory has an intent with its name, and then a result with its identity. The rollback removes only a file that the job has created or written,
  or one with the name of a creation that has no result. The result is durable before the call returns. The rollback announces its own creations likewise.
- **Rejected.** Only a result, without the intent. A kill between the call and the result would refuse the job's own file. And a birth time after the journal's last change, because a name has only one record.
- **A mistake in the first fix,** found by the tester of that fix (a model): the result waited in memory for the next intent. A kill in that step left the name open to any foreign file
  (`rollback_removes_foreign_lock_after_long_step`), and after a restart and a rename the job's own directory was refused (`restart_after_mkdir_refuses_resume`).
- **Cost.** Two more durable appends for each creation.
- **Remaining.** A rank that fails inside a creation, and whose successor renames that empty file, can get a refusal (from reading). File systems without birth times have [their own entry](rollback-takes-reused-inode.md).
- **Tests.** The findings.
