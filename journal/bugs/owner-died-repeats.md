# One death gave TDM_OWNER_DIED twice

Finding: `k34_owner_died_repeats`, by the tester of known limits (a model).

- **Symptom.** A lock was reported again after a survivor had committed its repair.
- **Cause.** The grant did not wait for `OrphanReported`. A new epoch dropped that message, and restored the orphan.
- **Fix.** The grant waits until every replica of the dead owner's shard has cleared the orphan. The acquirer counts as
  the holder meanwhile, so a new epoch cannot give the lock to another rank untold, and the manager excludes those orphans.
- **Cost.** Two to three round trips for an acquire that reports a death.
- **Tests.** The script, and the simulator, whose checker no longer forgets reports at each epoch. Without the fix, 2 of
  1,000 seeds failed. The fault suite's allowance for repetitions is removed.
- **Wrong guess.** The checker first credited a grant with all failures so far. An acquire that spans an epoch may
  report an older failure while a newer one goes to the next acquirer, so such a grant counts for the first epoch of its wait that had a failure. Counting it
  as one failure was too weak, as the tester of the fixes (a model) showed.
