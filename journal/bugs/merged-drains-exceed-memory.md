# Merged drains are not checked against the memory

Finding: `merged_drains_exceed_memory_limit`, by the tester of membership and the operator's tools (a model).

- **Symptom.** Many nodes get their drain signal together. The remaining ones cannot hold the replicas, and the healthy
  job ends with 1.
- **Cause, from reading.** `DrainService::assess_request` checks the memory for each request alone.
  `Proposer::merge_drain_requests` checks only the number of machines for their union.
- **Fix.** The proposer merges only as many as fit, and the target checks its copies: see [the small spare](drain-to-small-spare.md).
- **Tests.** The finding, and `Drain.SimultaneousRequestsLeaveMemoryForAllShards`.
