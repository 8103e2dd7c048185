# An edit of a file that the job had renamed went unnoticed

Finding: `edit_of_renamed_file_is_unnoticed`, from a lead of the tester of the operator's tools (a model).

- **Symptom.** After its snapshot, the job renamed a file that it had not used before, or changed its mode or time, and then appended to it. Another program edited its older bytes, and the resume had status 0.
- **Cause.** Only the first write to a file with a change time from before the job saved checksums. The job's own rename had renewed that time.
- **Fix.** The records of a rename and of a new mode or time have the checksums under the same condition.
- **Two regressions,** which the tester of the rollback (a model) found. On NFS the record had the client's cached size, and even before this fix its cached mode: `nfs_undo_record_has_cached_attributes`. It now revalidates the file.
  A file that its owner cannot read got checksums that the node could not compare: `chmod_of_unreadable_file_makes_resume_unverified`. It now gets none.
- **Cost.** Such a call reads the file once, whatever its size.
- **Remaining.** A file below a renamed directory, or one that the job has linked, counts as a later input until the job changes it; after a link also then.
- **Test.** The finding, which covers all three calls.
