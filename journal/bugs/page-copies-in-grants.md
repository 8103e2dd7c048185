# Page copies in lock grants gave stale or doubly patched bytes

Findings: `prefetch_cancelled_by_barrier_then_stale_grant`, `prefetch_refused_for_range_notice` and
`grant_image_from_previous_home`, by the tester of coherence; `prefetch_cancelled_by_free` and
`grant_image_from_late_replica_copy`, by the tester of placement. Both testers were models.

- **Symptom.** Race-free programs read old values or lost increments, with status 0. Two cases needed no fault.
- **Cause.** A grant carried the sender's copies of up to 4 pages, labelled with a version. Only a home knows what a
  version contains. The sender could lack a barrier's updates, have a later commit from its replica, or no longer be the
  home. The receiver trusted the label. A cancelled or refused prefetch widened this: the home had removed the page from
  its next update, and nothing raised the page's required version.
- **Fix.** Grants carry only write notices, and partial copies are gone. A cancelled or refused fetch raises the
  required version, although no remaining message is known to exploit the old one.
- **Cost.** One more fetch for each acquire of a lock whose pages another node has changed.
- **Tests.** The five scripts, and `CachedPage.RefusesACopyOlderThan*`, which fail without the second change.
