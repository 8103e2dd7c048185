# Merged drains are not checked against the memory

Finding: `merged_drains_exceed_memory_limit`, by the tester of membership and the operator's tools (a model). It is
open.

- **Symptom.** Many nodes get their drain signal together. The remaining ones cannot hold the replicas, and the healthy
  job ends with 1.
- **Cause, from reading.** `DrainService::assess_request` checks the memory for each request alone.
  `Proposer::merge_drain_requests` checks only the number of machines for their union.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
