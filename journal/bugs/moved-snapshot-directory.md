# A snapshot directory that was moved under its job resumed without a rollback

Finding: `moved_snapshot_directory_skips_rollback`, by the tester of the operator's tools (a model).

- **Symptom.** The user renamed the directory of a running job to keep its snapshot. A resume from it repeated appended lines, with status 0.
- **Cause.** The ranks reach the journal by its path, and took its absence for a removal, which needs no mark. The moved journal looked complete.
- **Fix.** A node keeps a descriptor of the directory that it has locked. Before each change, a rank compares the journal behind that descriptor with the one at the path, and marks the former if they differ.
  The node does the same at its next snapshot, and then locks the new directory, which it had not done before.
- **Rejected.** A check at each renewal of the ownership record, which misses the changes of the last second. Writing the records through the descriptor, which deprives the next snapshot of them.
- **Cost.** Two `stat` calls for each change of a file after a snapshot. The moved directory is unverified after the job's next snapshot, even if the job has changed no file.
- **Remaining** (from reading). Until that snapshot, a rank cannot mark it from a node that had no rank before the move, or from another PID namespace than its node's.
- **Test.** The finding.
