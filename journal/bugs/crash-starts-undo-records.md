# One crash started the undo records of a job without a snapshot

Finding: `crash_enables_unbounded_undo_records`, by the tester of the operator's tools (a model).

- **Symptom.** Each temporary file that one rank wrote and another removed stayed in the journal, until the disk was full.
- **Cause.** Every node assumed an earlier snapshot in each later epoch. A rank knew only the new files that it had created itself.
- **Fix.** Only a node that joins after the first epoch assumes one; every snapshot needs a part from each member, so the others know. A rank marks each file that it creates, and no rank saves a marked file.
- **Cost.** One `symlink` per created file, and one `readlink` and `unlink` per removed one.
- **Not fixed.** The ranks of a node that joins later still write records, although the job may have no snapshot.
- **Test.** The finding's script, and `only_the_removed_file_of_the_snapshot_is_saved` in `tests/resume/continuation_test.py`.
