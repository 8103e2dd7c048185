# The tests of a killed rebuild

The replay that restarts a rank now returns its unsent pages, so a crash starts no separate process that a test could kill.

| Test | Old verdict | Change | New verdict |
|---|---|---|---|
| `PageRebuild.StartsAgainAfterSigkill` killed that process once | Passed; it would now wait forever | Replaced by `rebuild.killed_replay_starts_again`, which kills the restarted rank, and by `rebuild.killed_rebuild_of_an_exited_rank_starts_again`, which kills the remaining kind of separate process five times and expects the same message. Both verify every word, and hold the replay instead of racing with it | Pass |
| The finding `k22_fifth_rebuild_kill` killed every such process of the machine five times | Fixed | It kills the replaying process of rank 1 five times | Fixed |

A tester (a model) that did not write the change accepts both. The killed process no longer exists after such a crash. The two new tests kill each remaining kind
of replay, verify every word, and require rebuilt pages. The finding keeps its five kills and its control.

`Simulator.ReachesEveryMessageTypeAndRareBranch` keeps its seeds and assertions, and adds a sweep with `--replication auto`. The simulator's comparison
of replicas skips a shard whose exited rank has lost its pages, which no worker can fetch.

A model that did not write the change accepts the sweep, which only adds assertions. **The comparison of replicas is less strict.** A failed rebuild of an exited
rank now abandons its pages instead of ending the job, and `check_backup` then skips that shard in every mode. Only the automatic mode injects that failure, so
under `--replay` a wrongly failed rebuild of an exited rank shows only if a worker fetches a page afterwards. The simulator now reports abandoned pages in the other modes as a violation of P1.

That report came only when a backup was comparable with its primary. `ReplicationChecker` now makes it for each `AbandonPagesEntry` and each copied header that
is sent. None of 2,000 seeds with `--automatic-replication` abandoned a page, so the two tests `AbandonedPages.*` crash a node at each of a job's last 30 steps.

`--replication auto` now sends all pages in the final commit, so it abandons none. `AbandonedPages.FollowAFailedRebuildOfAnExitedRank` injects the failure under
`replay` instead, with the same program, crashes and assertion. Under `auto`, any rebuild of an exited rank is a violation of P1, where it used to be injected to fail.

A model that did not write the change accepts it. The old test required the defect that is now closed. Abandonment keeps its test, and the rule for `auto` is stricter.

A second model confirms that from reading, with two remarks. `DoNotOccurInTheAutomaticMode` keeps the old test's mode and injected failure, and requires unsent
pages and no abandonment. `SimulatedNode::check_backup` has lost its report of abandoned pages, but `ReplicationChecker` makes it in every scenario without that failure.
