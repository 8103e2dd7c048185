# A rank that did not commit blocked the third copy and all joins

Finding: `waiting_rank_blocks_third_copy`, by the tester of clusters (a model).

- **Symptom.** With `--replicas 3`, a job stayed at two copies for as long as one rank waited. Two crashes then ended it.
- **Cause.** One epoch both restored the copies and moved ranks, and a move waits for the rank's next checkpoint.
- **Fix.** An epoch with missing copies moves no rank. A join replaces an epoch that waits for moving ranks.
- **Cost.** With three replicas, a spare gets its ranks one epoch later, as it already did with two. A join restarts the
  copies of a move or a withdrawal.
- **Tests.** The script, and `Failure.TheThirdCopyDoesNotWaitForTheCheckpointsOfMovingRanks`.
