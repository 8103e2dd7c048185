# A drain of both etcd members of two hosts loses the store

Finding: `drain_of_both_pair_members_loses_store`, by the tester of membership and the operator's tools (a model). It is
open.

- **Symptom.** The two nodes that run the members get their drain signal together, and exit. The job ends with 1 at its
  next reconfiguration.
- **Cause, from reading.** `ManagedStore::has_replica_on_drained_node` lets a member of a pair leave, because a sibling
  node restarts it. `VoterPair` can restore one member only from the other.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
