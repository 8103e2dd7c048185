# An isolated node evicted its only peer

Finding: `isolated_node_evicts_healthy_peer`. Found by a random fault campaign and the tester of the tests, a model.

**Symptom.** Two of three hosts were connected and had every shard, but the job ended at `--unavailable-timeout`.

**Cause.** One of two members is a majority. The isolated one won the swap, and its peer discarded its copies.

**Fix.** Such an eviction gains nothing until a second machine joins. If the job has nodes outside its configuration, it now waits
until one of them answers.

**Cost.** Meanwhile `status` says `unreachable` instead of `under_replicated`, and each waiting member sends one probe per tick.

**Test.** `Failure.OfTwoPartitionedNodesTheOneThatAThirdCanJoinContinues`, and the script.
