# Two ranks' copies of one local output were partial

**Found by** the tester of sizes and host files (a model), in the new [copies](../decisions/copies-of-local-outputs.md). Two ranks wrote one line each to a file on their host's disk. After that host's loss,
each created a file with only its own line on another host, and the job ended with 0.

**Cause.** A replay repeats only the rank's own calls in its copy, and conflicts were checked only among the ranks of the last node.

**First fix.** A rank entered each path that it carried in the table of path uses. That found only two ranks that both carried it, and named the file only in a common directory.
If the other writer had exited, the job still ended with 0 and a partial file. A failure in the last barrier, which reading had also suspected, gave 1 without the name: the ranks report at their exits, and the job's last pass compares that.

**Fix.** Before a commit or its exit, each rank reports its new outputs as accesses, and those that it carries as writes with their paths. The keys include the rank's first host, so equal names on different hosts
do not conflict. The reports bypass the node's table, whose room the common directories need. A snapshot omits these uses, because a restored process reports them again.

**Cost.** In a job with several addresses, each new local output takes one small log entry, and one entry on the way to the barrier's root. After 8,192 outputs of a rank, one key stands for the rest, and every copy from that host is unverified.
Ranks of one host that write equal bytes to one file are unverified too.

**A removal by another rank** (`removed_output_of_other_rank_returns`) was no use, so the file returned with status 0. The call filter now examines the source before an `unlink` or `rename`.
A regular local file that has changed since the process's start and is not the rank's own output counts as written. That costs one `lstat` per removal, and a path walk for such a file.
A file that one rank removes and another writes again is now unverified after their host's loss. A subprocess's removal, and one that fails before its commit, remain unseen.

**An empty lock file** (`setup_lock_file_makes_loss_unverified`, by the tester of files, a model) that two setups had truncated made the loss unverified, once the setup's empty files were outputs.
A process's first report now omits empty files. Any later write or truncation is reported as before.

**Tests.** `copies_of_shared_local_output_are_partial` and `second_writer_makes_copy_partial`.

The tester of the last fixes (a model) found two more ways in which a removed output returned with status 0.

- `removed_empty_setup_file_returns`: a rank's first report omits empty files, and its removal of its own output was not reported either. It now is, if that file is empty.
- `removal_by_later_rank_is_unseen` is open, and no fix was tried. A rank takes a file from before its own start for an earlier job's. Comparing with the node's start should close it.
