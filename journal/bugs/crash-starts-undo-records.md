# One crash started the undo records of a job without a snapshot

Finding: `crash_enables_unbounded_undo_records`, by the tester of the operator's tools (a model).

- **Symptom.** Each temporary file that one rank wrote and another removed stayed in the journal, until the disk was full.
- **Cause.** Every node assumed an earlier snapshot in each later epoch. A rank knew only the new files that it had created itself.
- **Fix.** Only a node that joins after the first epoch assumes one; every snapshot needs a part from each member, so the others know. A rank marks each file that it creates, and no rank saves a marked file.
- **Cost.** One `symlink` per created file, and one `readlink` and `unlink` per removed one.
- **A node that joins later** at first still wrote records. It now lists the snapshot directory before it restores its first rank, because any snapshot of an earlier epoch has its images there by then.
  A wrong answer would make a resume unverified, and not wrong. With the directory on each host's own disk it cannot know, and still writes them.
- **Test.** The finding's script, and `only_the_removed_file_of_the_snapshot_is_saved` in `tests/resume/continuation_test.py`. The later node has `late_nodes_write_no_records_without_snapshot`.
