# The simulator

The protocol's rare interleavings cannot be reached on purpose with real processes, and a failure
there cannot be repeated. `tests/simulator` therefore runs the production `NodeProtocol`, planner and
diff code in simulated time, from one seed.

    tidemark-simulate --seed 1430                    # one run, with a trace
    tidemark-simulate --seed-count 100000 --jobs 12  # a sweep, with branch counts

## Decisions

- **The checker sees only workers' accesses, requests and replies.** Asking the shards whether an
  interval had committed would have been simpler, but would trust the code under test. Instead an
  interval is in doubt until a reply or a read proves its outcome, and a contradiction is a violation.
  One more check follows log entries on the network, to see that each `Committed` has its copies.
- **A worker counts as dead once all members have entered an epoch without it.** Until then an evicted
  node may commit legitimately. Afterwards it may get replies to earlier requests, but to no new one.
- **Faults strike at a message type, not at a time,** so that short phases such as a migration are hit
  as often as long ones. Scenario tests put one fault at every step, on every node.
- **Broken protocols are imitated in the network** (`--defect`), so production code has no switches.
  Missing fencing is a backup that acknowledges entries of an older epoch.

## Bugs

Seeds are those of the generator at the time, and select other scenarios today.

| Found by | Cause | Fix |
|---|---|---|
| Seed 1430 | Only the newest write notice of a page was kept. If that was the acquirer's own, it never heard of the older one, and read stale bytes. | 60a2f75: keep the last two writing nodes. |
| Seed 3426 | A home whose workers had not mapped a region pushed zero pages for it. | 1769abe |
| Reading; 23 of 5,000 seeds fewer failed afterwards | A worker may process `Granted` after a later drop or fetch. The refresh then made valid a page that the node no longer tracked, or zeroed a newer copy. | 2930cae: such pages stay held and stale. |
| Seed 25235 | The log of an exited rank was never sent again, so other ranks' outbox entries stayed. | 191cf46 |
| Reading, then `P2.ABarrierInvalidatesAPageThatAnotherWorkerIsStillFetching` | A fetch removes its page from the next barrier update. If the barrier overtook the reply, the node's other workers kept an old copy. | 8981ed2 |
| Reading, then `I4.ATwinSurvivesTheMoveOfItsPageWithinANode` | Pins are per node. After a move, the new home's worker pinned the page while the old one still used it as a twin: a lost update. | d460a66 |
| Reading, then `I4.ATwinSurvivesTheMoveOfItsPageToAShardWithALocalBackup` | A backup applied the new home's commit before its node had unpinned the page. | d460a66 |
| 61 of 8,000 seeds, once programs freed regions | A page that was pinned a second time kept the saved twin of its first pin, also after its region was freed: a leak. | Discard that twin with the pins. |
| Seed 9450 | With three replicas, a new primary's `LogAppend` on the bulk lane overtook its `LogPull` to the second backup, which had then released the entries and aborted. | Ignore such a pull. |
| Reading | Pages never left a home that had not mapped their region. | 9010c20 |
| Seed 3249 | A page moved while writers still kept combined writes from the time when it was combined. Only the old home knew that it had applied them, so a recovery replayed them over newer bytes. | A home that receives pages logs that it has all combined writes up to the last barrier. |

A sweep of 50,000 seeds had passed with the three bugs that have their own tests. All three need a
second thread that runs during a barrier. A clean sweep is no substitute for reading the code.

## Wrong guesses

- The first checker allowed one `TDM_OWNER_DIED` per failure (seed 102). A second failure can lose the
  record of the first report, so the protocol reports it at least once, and at most once per epoch.
  Both reports are true, so the rule was changed, not the protocol.
- 81 of 10,000 seeds seemed to lose or split intervals. g++ 12.2 at `-O2` had miscompiled the checker's
  `((a >> i & 1) != 0) == ((b >> i & 1) != 0)`; `-O0`, `-fno-tree-vrp` and `-fno-tree-forwprop` each
  gave the right result. A ten-line extract did not reproduce it. The checker now uses two loops.

## Sensitivity

Seeds that failed with one line of the protocol disabled:

| Disabled | Failed seeds |
|---|---|
| A home waits for the commit | 1,300 of 2,000 |
| Revalidation after recovery | 885 of 2,000 |
| A fetch waits for earlier seals | 363 of 2,000 |
| Revalidation after a notice overflow | 270 of 2,000 |
| Replay skips applied intervals | 74 of 2,000 |
| Returned tokens carry notices | 69 of 2,000 |
| An acquire confirms its epoch | 45 of 2,000 |
| Requested pages are stale | 1 of 20,000 |
| Moved pages are not pinned again | 1 of 20,000 |
| Staged deltas become masked records | 0 of 2,000 |

Differences of disjoint bytes commute, so the last needs a race on one word;
`P3.RacingWritesLeaveOnlyBytesThatSomeoneWrote` catches it. 3,000 seeds executed 2,033 of the 2,064
lines in `src/protocol/*.cpp`. The rest were error messages, two accessors, one migration heuristic and
barrier updates with several parts, whose size has since been tied to an option that the seeds vary.

## Result

Seeds 1 to 200,000 at a0e653d: no violation, in 20 processor minutes on a busy machine. They contained
15.2 million commits, 70.9 million checked reads and 517,000 faults, of which 137,000 were crashes.
Seeds 200,001 to 300,000 passed at 1dcccac. 500 seeds also
passed under AddressSanitizer and UndefinedBehaviorSanitizer.

Every barrier also carries a sum whose result is checked, including the one that a restarted rank gets.
With `--conditions-and-snapshots`, acquires time out at random and are repeated.

About 30% of the programs free a region whose pages have moved or become combined, and write to it up
to the barrier that frees it. An idle node must then hold no byte and no pin outside its regions.
Without the fix 3ae5564, 184 of 4,000 seeds fail. Without a06f895 only 1 of 8,000 does, so
`I6.AnEpochThatEndsWhileARegionIsFreedLeavesNoTwin` covers that one.

The check of `Granted` first trusted the planner's `is_degraded`. It now also counts the machines with
in-sync replicas of each shard, and `--defect ignored-degradation` shows that it notices.

Not simulated: the real worker, transport and failure detector, `TDM_ERROR_UNAVAILABLE`, the loss of
every copy of a shard, region errors, and fairness beyond the fact that every finite program ends.
