# A backup executed entries from after a move that its node had not applied

Finding: `split_barrier_write_to_moving_page`, by the tester of placement (a model).

- **Symptom.** A write inside a split barrier erased another rank's committed bytes of the same page, with status 0.
- **Cause.** A node's replicas share one store, and `LogAppend` did not wait for the barrier's release. The new home's
  backup changed the page, while the old home on the same node still served it as zero and pinned it as a twin.
- **Fix.** While a node runs, `LogAppend` waits like the other messages until it has applied its sender's barriers and
  regions. During a recovery it must not wait, because the recovery needs the logs.
- **Cost.** A commit after a barrier also waits for the link from the root to its backup. Not measured separately.
- **Test.** `FirstWrites.ALateReleaseDoesNotExposeTheNewHomeToTheOldOne` fails at its 40th schedule without the rule. The
  finding's script relied on a claim, so it passes without the rule too.
