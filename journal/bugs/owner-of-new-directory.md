# Setting the group of a new directory made a resume unverified

Finding: `owner_of_new_directory_blocks_resume`, from a lead of the tester of the operator's tools (a model).

- **Symptom.** After its snapshot, the job created a directory and called `chown` on it. A resume was unverified, which the manual announces only for an older file.
- **Cause.** Only a new regular file was exempt from the mark for an owner or an extended attribute.
- **Fix.** So is a directory that the same process has created since the snapshot. The rollback removes or hides it.
- **Remaining.** Such a call on another rank's new directory, or after a restart, still gives an unverified resume.
- **Not fixed.** A resume is refused, without any change, if the job has removed the search permission of a directory in which it had changed a file. The plan cannot look into it, and may not change its mode. `chmod u+x` lets it continue (from reading).
- **Test.** The finding.
