# A spare with little memory ended a job that survives without it

Finding: `small_spare_ends_job_that_fits_without_it`. Found by the tester of drains and membership, a model. It is the remainder of [an earlier bug](drain-to-small-spare.md).

**Symptom.** After a crash, "the replicas of 3 shards take ... bytes on node 3, which leaves nothing for its workers", and status 1. Without the spare, the job finishes.

**Causes.** A node could refuse missing copies only if it had no in-sync replica, and only if the job kept its number of copies.

1. Three nodes, `--replicas 3` and one crash. Without the spare the count falls from 3 to 2, although the job commits with two copies.
2. Five nodes and three crashes. An earlier recovery had given the spare a backup that fitted.
3. With a heap, the spare learns the size from the arriving pages, and the completion of the copies can precede its refusal.

**Fix.** `select_refusal_remedy` has the rule for a node whose limit is below that of the node that formed the job. If it has in-sync replicas and the other members can hold all
copies, they get its joining ones (case 2). Otherwise it is evicted, if it has no primary replica and two machines remain (case 1). That also applies when its
in-sync backups outgrow the limit (case 3). The eviction takes the usual suspension and confirmations.

**Rejected.** The tester suggested an eviction in all cases. But after the crash of its primary, the spare has a shard's only copy and its rank, and cannot leave.
Nor may every node refuse: in a job of equal nodes the others have no more room, and the refusal rests on a forecast.

**Cost.** A refusal repeats the epoch's copies. In case 1 the job runs with two copies, and the spare joins and is evicted again at growing intervals.
Only the proposer remembers which nodes have refused, so no format changes. If they leave too few machines, [the nodes must accept the copies](larger-first-node-ends-recovery.md).

**Limit.** A small node that formed the job, or whose ranks do not fit, still ends it.

**Tests.** The script, `Drain.SpareWithoutMemoryLeavesAJobThatThenHasTwoCopies` and `Drain.OtherNodesGetTheCopiesThatASmallNodeRefuses`. Case 3 has `small_spare_outgrown_by_heap`.
