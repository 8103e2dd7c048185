# An outage of the store during a drain suspended a healthy node

Finding: `store_outage_during_drain_stalls_job`. Found by the tester of membership, a model.

**Cause.** The proposer revoked the node's lease before the swap, and a revocation lasts until the next record.

**Rejected, by reasoning.** A revocation cannot expire, because the store may execute the swap at any later time. A check of the store just before it only narrows
the window. A third epoch, in which the node stays without replicas, is safe but costs another recovery.

**Fix.** The fence follows the swap. The partners of a withdrawn node pass the new configuration to their protocol only when their grants have expired, and
no rank starts before their recovery (`lease.h`). `Proposer::try_fence_nodes` is gone. A command whose drain cannot begin for a fault of the store now ends at its `--timeout`.

**Cost.** The wait for the lease is as long as before, half a failure timeout, but ranks that do not move now wait too. In a job with barriers they always did.

**Tests.** The finding, which takes the 30 s of a move's hold, and `Drain.NodeKeepsItsLeaseWhileTheStoreIsDown`, in which the swap is late and the node never learns of it.
