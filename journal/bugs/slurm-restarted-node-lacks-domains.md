# Under Slurm's topology, a restarted node cannot rejoin

Finding: `slurm_restarted_node_lacks_domains`, by the tester of membership and the operator's tools (a model). It is
open.

- **Symptom.** A task of `srun` starts its node again. That waits 30 s, is refused by all peers, and exits with 1.
- **Cause, from reading.** `exchange_domain_names` runs only while node 0 starts. A later process continues without the
  domains, which are part of the job's key.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
