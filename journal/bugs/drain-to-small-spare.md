# A drain ended the job when its target lacked the memory

Findings: `drain_to_small_spare_ends_job`, `merged_drains_exceed_memory_limit`. Found by the tester of membership, a model.

**Symptom.** "The replicas of 2 shards take ... bytes", and status 1, although no machine had failed.

**Cause.** The target's limit was checked only after the copies, by which time its own check of the replicas had ended the job. Withdrawals and
rebalancings did the same. Each drain request was checked alone, and the proposer merged them by counting machines.

**Fix.** One rule: joining replicas that the job can do without never end it (`can_refuse_copies`). The node compares them with its limit when the epoch
begins and while they arrive. If they do not fit, it drops the epoch's messages and asks for a successor without them. Until then its workers keep their earlier pool.
A spare that cannot hold the copies that a failure requires asks for its eviction instead. The proposer also merges only as many drains as fit
into the memory and leave two hosts for etcd.

**Cost.** The job stands still from the refusal to the next record, and for an outage of the store in that time. The planner knows no limits, so
a small spare makes each drain that would use it fail, and is offered ranks again at doubling intervals. The record has two more fields.

**Tests.** The findings, `Drain.TargetWithoutMemoryCancelsIt`, `Drain.SpareWithoutMemoryGetsNoReplicaAfterACrash` and `Drain.SimultaneousRequestsLeaveMemoryForAllShards`.
