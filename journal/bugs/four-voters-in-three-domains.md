# Four etcd voters do not survive the loss of a domain

Finding: `four_voters_do_not_survive_domain_loss`, by the tester of membership and the operator's tools (a model). It is
open.

- **Symptom.** A job shrinks to 1 + 1 + 2 hosts, and `status` says healthy. The loss of the domain with two hosts takes
  etcd's quorum, and the job ends with 1.
- **Cause, from reading.** `ClusterLayout::get_target_voter_count` stays 5, and `MemberReplacement::spread_voters` does
  nothing below that count. So the voters never shrink to one per domain.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
