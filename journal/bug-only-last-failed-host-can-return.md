# With two hosts left, only the host that failed last can let the job continue

Finding: `k18_other_host_returns`. Found by the tester of the known issues, a model. **Open.**

**Symptom.** Hosts 0 and 1 run and have every shard, but the store's two voters are on hosts 0 and 2.

**Considered, not implemented.** The surviving voter has every committed entry, so it could form a new cluster with host 1. But host 0
cannot tell a crash of host 2 from a partition, and host 2 reasons the same way. Host 1 would have to choose one of them, and it
forgets its choice when it restarts. It could then form a cluster with each in turn, and the second would lose acknowledged commits.
A safe fix needs a durable vote on every host, and a way to move an etcd member's identity to another host.
