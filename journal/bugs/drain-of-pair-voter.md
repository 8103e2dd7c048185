# The drain of a voter's node never ends on two hosts

Finding: `drain_of_pair_voter_never_ends`, by the tester of membership and the operator's tools (a model).

- **Symptom.** In a job that has shrunk to two hosts, the drained node keeps its vote. `tidemark drain` waits beyond its
  `--timeout`.
- **Cause, from reading.** `MemberReplacement::probe_candidates` excludes every host that has a member, also a drained
  one, and `ClusterState::record_pending_removal` does not shrink a pair.
- **Fix.** The sibling joins first: see [the drain of both members](drain-of-both-pair-members.md).
- **Test.** The finding.
