# A job committed before its marker files existed

Finding: `commit_precedes_marker`. Found by a model, when `k04_restart_without_markers` failed in 1 of 7 runs on a busy machine.

**Symptom.** All nodes crashed soon after the start. The same line then began at step 0, with status 0.

**Cause.** `MarkedStore` writes the marker on a thread of its own, and nothing waited for that.

**Fix.** `MembershipService` keeps the first epoch's configuration from its node until the write has ended. It polls, so heartbeats
continue. A node that joins later does not wait. Writing the marker before the formation was rejected, because a node that is killed
while it waits for the others would refuse the next run.

**Limit.** After 20 s the job starts with a warning, as it does if the write fails. One hung home directory would otherwise stop every job.

**Cost.** The start waits for two calls of `fsync` on each node that keeps a marker, and for one more for each new directory.

**Test.** The script, which freezes the home directories.
