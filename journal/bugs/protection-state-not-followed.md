# The failure timeout and the moves did not follow the ranks' protection

Findings: `briefly_unprotected_rank_disables_moves`, by the tester of clusters, and
`pause_while_backup_cannot_store_checkpoint`, by the reviewing tester (both models).

- **Symptom.** One failed first checkpoint left a job with the 30 s timeout, and without spares or withdrawals, until its end. A
  rank whose backup could not store its checkpoint kept the 2 s timeout, so a pause of 6 s ended the job.
- **Cause.** Membership heard of a loss of protection once, only if the worker itself reported it, and kept it in a flag that
  nothing cleared.
- **Fix.** On every tick a node reads from its shards whether a failure would lose one of its ranks. Messages carry a version that
  is odd while some node has such a rank (`protection_monitor.h`). A set of nodes would have grown with the job.
- **Cost.** Every loss of protection now raises the timeout and postpones moves, until 5 s after its end. Before, a loss under 30 s
  did not, and a pause in that time lost the rank.
- **Tests.** The scripts, `Protection.*` of the membership tests, and
  `restart_jobs.protection.pause_keeps_a_rank_whose_backup_cannot_store_its_checkpoint`.
