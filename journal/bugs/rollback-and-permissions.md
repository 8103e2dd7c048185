# The rollback failed halfway at a permission, and lost set-ID bits

Findings: `failed_rollback_changes_files` and `rollback_drops_setgid_bit`, by the tester of the operator's tools (a model).

- **Symptoms.** A resume failed in a directory that the user could write to but not read, after it had removed one result. A restored file of mode 2755 had mode 755.
- **Causes.** `sync_directory` opens the directory for reading, and the plan checked no permission. The kernel clears the set-ID bits at an unprivileged write.
- **Fix.** Such a directory is not synced, which neither a shared file system nor a rebooted host needs. A first fix called `sync`, which took over a minute on a busy machine. The plan refuses, before any change, if it cannot write to a directory whose names it changes. The bits are set again after the bytes.
- **Tests.** The findings.
