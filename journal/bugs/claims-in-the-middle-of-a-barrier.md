# Moves of claimed pages overtook regions, later moves and snapshots

Findings: `region_created_during_claims`, by the tester of the review; `late_claim_release_at_backup` and
`claim_before_delayed_snapshot_part`, by the tester of placement. Both testers were models.

- **Symptom.** With one late link, committed pages vanished from all replicas or from a backup, or a snapshot had
  writes from after its barrier. The status was 0.
- **Cause.** A [claim](../decisions/first-writes.md) moved homes before the barrier had completed. A node took part as soon as its own
  ranks waited, so it could lack a region, a second move of the same barrier could pass it, and its part of the last
  snapshot could still be queued.
- **Fix.** Claims are deleted. Homes move once per barrier, after every node has arrived, which a node does only with
  all earlier seals applied. Each message also waits until the receiver knows the sender's regions, and a node that is
  asked to move a page of an unknown region fails a check instead of reporting it as sent.
- **Not chosen.** One more ordering rule for each of the three cases would have kept the claims. All three were found by
  reading and not by 150,000 seeds, so nothing would have shown that three rules suffice.
- **Cost.** First writes at a foreign home cross the network four times instead of once, in the first step only.
  [first-writes.md](../decisions/first-writes.md) measured 9.5 s instead of 4.7 s to the first step for that, on slow links.
- **Tests.** The three scripts, and `WideScenarios`, which compares backups with primaries and checks snapshots.
