# An outage of the membership store during a drain stalls the job

Finding: `store_outage_during_drain_stalls_job`, by the tester of membership and the operator's tools (a model). It is
open.

- **Symptom.** The draining node's workers are suspended for the whole outage. `status` reports no outage, and
  `--unavailable-timeout` does not end the job.
- **Cause, from reading.** `Proposer::plan_record` fences the node before the swap, and the grantors renew its lease
  only after the next record. The request counts as optional, so nothing reports its delay.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
