# One crash ended a job on one host whose TMPDIR was emptied or full

Findings: `k19_purged_tmpdir`, `restart_after_purged_tmpdir`. Found by the tester of the known issues, a model.

**Symptom.** Warnings, and status 1 at `--unavailable-timeout` after the next crash, with all data still in memory.

**Cause.** The job's store was a directory in `TMPDIR`, and each swap needed a new file there.

**Fix.** `LocalStore` keeps the register in one preallocated file that every node holds open. A swap fills a spare slot and replaces
one word atomically, so a paused node blocks nobody. A node that starts after the file's deletion opens it through another node's
descriptor in `/proc`. No record is ever copied, so no node has to prove that its own is the latest.

A memory file was rejected: nodes that are started separately inherit nothing, and those in different user namespaces cannot
reach it through `/proc`.

**Cost.** Up to nine slots in `TMPDIR`: 70 kB for three nodes, and 3 MB for 1,000 (computed). Eight nodes that are paused inside
swaps at once would block further swaps.

**Limits.** [A full Btrfs](full-copy-on-write-tmpdir.md) and [different values of `TMPDIR`](tmpdir-differs-on-one-host.md) are separate bugs.
A node in another PID or user namespace does not find a deleted file, and cannot rejoin (from reading).

**Test.** The scripts, and `LocalStoreTest`.
