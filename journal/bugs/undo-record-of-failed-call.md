# The record of a failed call blocked a resume, or made it unverified

Findings: `failed_call_on_foreign_path_blocks_resume` and `move_between_file_systems_is_unverified`, by the tester of the operator's tools;
`failed_rename_makes_resume_unverified`, by the tester of the clients and connectors (both models).

- **Symptom.** After a failed `rmdir` of a colleague's directory, each resume ended with `EPERM` in the middle of its rollback. After a `rename` with `EXDEV` it was unverified.
- **Cause.** A record precedes its call, and stayed valid when that failed. The rollback set modes that had not changed, and compared a file with its own copy.
- **Fix.** A failed call cancels its records. The rollback changes nothing that equals its record, and knows each copy by its original's identity.
- **Cost.** One `fdatasync` for a failed call that has written a record.
- **Test.** The findings' scripts.
