# Two failed moves lost every copy of a shard

**Found by** the tester of membership and the operator's tools, a model. A wrapper failed on two spares, which were each other's backups. Both left, and the healthy job ended.

**Cause.** A node whose moved rank failed to start ended its incarnation by its own decision. Its epoch could not show that another node was doing the same.

**Fix.** The node keeps its replicas, and requests its own eviction while no shard lacks a copy. The proposer grants one such request per epoch, through the suspension and
the lease as for a failed link. A rank that arrives on such a node from the other is passed on too, up to the node's third eviction. The job ends if it cannot spare the node within `--unavailable-timeout`.

**Rejected, by reading.** Relocating only the rank to its backup: both replicas were on nodes that could not start it.

**Tests.** `FailedStart.NodesThatShareAShardLeaveOneAtATime`, `two_failed_moves_lose_shard`. **Cost.** Each such eviction waits for the node's lease.
