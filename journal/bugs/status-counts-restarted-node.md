# `status` counted the copies of a killed node

Finding: `status_counts_restarted_node_as_copy`. Found by the tester of the operator's tools, a model.

**Symptom.** Just after a restart, `status` said `healthy`. A rolling restart that trusted it destroyed the last copy of a shard.

**Cause.** `StatusService` ignored the incarnation of a reply, so the empty successor answered for the member.

**Fix.** Only the member's incarnation counts.

**Cost.** Such a request takes 2 s, as with a silent node.

**Test.** `Status.CountsNoCopyOnARestartedNode`. The script is a race.
