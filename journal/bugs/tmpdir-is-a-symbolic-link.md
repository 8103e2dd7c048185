# `$TMPDIR` was a symbolic link, so `cp -r $TMPDIR` lost the results

Findings: `tmpdir_link_loses_copied_results` and `recreated_tmpdir_link_is_not_restored`, by the tester of the clients (a model). The fix of `resume_lacks_tmpdir_of_earlier_allocation` introduced both.

- **Symptom.** Where the user cannot create the node's `TMPDIR`, `cp -r`, `find` and `tar` copied the link instead of the files, and the job's end removed those. After `rm -rf $TMPDIR; mkdir $TMPDIR`, no checkpoint had the new directory. Both gave status 0.
- **Cause.** The link that lets the directory move was the last component of the variable.
- **Fix.** `$TMPDIR` is a directory below that link, with the rank's index as its name, as without a link. Checkpoints save it with its parent.
- **A regression of that fix.** The new directory counted as a file of the rank, so a host with a full disk lost a rank that had never used it. The tester of the rollback (a model) found that: `unused_tmpdir_on_full_disk_loses_rank`.
- **Rejected.** A trailing `/.`: `rm -r` refuses it, and Python's `tempfile` removes it.
- **Tests.** The two scripts.
