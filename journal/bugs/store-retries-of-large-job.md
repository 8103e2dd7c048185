# The nodes of a large job retried the store without a backoff

Found by the lead developer, a model, with 998 nodes on 499 machines of one core.

**Symptom.** After three evictions among the hosts of etcd, all nodes kept retrying the store, and those hosts stayed unreachable.

**Cause, from reading.** Each node repeated a failed request after 100 ms, and polled every 250 ms during an outage of the job. Each failure also accelerates its gossip.

**Fix.** In a job of over 32 nodes, the delay doubles up to 10 ms for each node, except at the first member. Polls are at least 2 ms for each node apart.
Whether that ends the collapse was not tested on real machines.

**Cost.** If the first member has failed too, a recovery may notice the store's return that much later: up to 10 s with 1,000 nodes.

**Test.** `StoreRetries.LargeJobBacksOffDuringAnOutage`.
