# An append was lost if another rank appended the same bytes

**Finding.** `k05_identical_append`, by the tester of known issues, a model.

**Symptom.** Four ranks appended equal lines to one file, without a lock. After two node failures, one or two of 12,000 lines
were missing, and the status was 0.

**Cause.** A successor that has only the intent of an append searches the file for its bytes, and took any match for its own.

**First attempt.** An append returned only when the backup had its result, and several matches lost the rank with a message.
A single match still counted as the rank's own write. An exact answer needs a lock on the file's end that outlives its holder.
The kernel's locks do not, a lock file would appear in the program's directories, and the program's Tidemark locks commit.

**Fix.** `FileLockRequest` takes a token of the lock protocol without a commit, from before the intent until the backup has the
result. The shard's log records it, so it stays with a rank that replays. The successor takes its `flock` and `fcntl` locks only
after that output, because their present holder may be waiting for the token.

**Cost.** An append waits for the token and for two round trips, and the ranks' appends to one file no longer overlap.
The finding's job without failures (12,000 appends, 4 nodes) took 0.9, 1.0, 1.1 s before and 5.9, 7.2, 6.9 s after, run alternately on a shared machine.

**Still open.** Processes outside the job, children and second threads take no token.

**Tests.** The finding's script, `FileLocks`, `FileLocksExcludeAndStayWithAFailedRank`,
`AnAppendThatHasLostItsLockIsRepeatedOrNamed` and `AnAppendIsNotConfusedWithEqualOnesOfOtherProcesses`.
