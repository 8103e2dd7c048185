# With two hosts left, only the host that failed last can let the job continue

Finding: `k18_other_host_returns`. Found by the tester of the known issues, a model. **Open.**

**Symptom.** Hosts 0 and 1 run and have every shard, but the store's two voters are on hosts 0 and 2. Node 1 used to report "no contact with
nodes 0, 2", and now names the store (`Formation.RestartedNodeNamesTheStoreThatKeepsItOutOfARunningJob`).

**Considered, not implemented.** The surviving voter has every committed entry, so it could form a new cluster with host 1. But host 0
cannot tell a crash of host 2 from a partition, and host 2 reasons the same way. Host 1 would have to choose one of them, and it
forgets its choice when it restarts. It could then form a cluster with each in turn, and the second would lose acknowledged commits.

**Neither a durable vote nor a fixed preference for host 0 is enough.** Compare two histories with the voters 0 and 2:

1. Host 0 loses power, and returns with an empty disk. Host 1 is gone for good. F14 requires hosts 0 and 2 to continue.
2. Host 2 is cut off. Host 0 takes that for the crash of this bug, continues with host 1, and acknowledges commits. It then returns with
   an empty disk on host 2's side of the partition.

Hosts 0 and 2 have the same state in both, so they would continue in the second too, from host 2's older copies. A fix must therefore
give up the return with an empty or old disk, which works today.
