# Copying shards while the job runs

## Problem

The longest step during a crash or a pause should take at most the failure timeout + 1 s + the time to
copy one shard. On 18 machines with 134 MB shards, the bound was 3.69 s, and a pause took 4.09 s
without a spare and 5.86 s with one. An epoch with joining replicas stood still, which had two costs:

- Restarted ranks started only after the copy, and then ran their first step cold.
- A spare received all shards of the lost machine over its one link before anything ran.

## Design

- A joining replica gets the shard's header, and is an ordinary backup from that log position. For each
  block that existed then, the primary appends a `CopyEntry`, which replaces whatever the replica has
  computed for that block. In-sync backups get the entry without its contents. No page moves or is
  combined in such an epoch.
- While a shard has one in-sync replica, or the store is restoring its redundancy, the configuration is
  *degraded*: workers start, fetch and stage, and every synchronization waits for the next epoch. In
  any other epoch the job runs normally during the copy.
- A degraded epoch copies only the missing replicas, to different nodes. Ranks move to a spare 2 s
  after it ends, in an epoch that is not degraded.

| Alternative | Why not |
|---|---|
| Two epochs that both stand still | Not built. Estimated stalls of 4.1 s and 3.8 s, both above the bound |
| Acknowledge with one in-sync replica | Breaks P1 |
| Copy a frozen image, then the log since | Not built. Needs memory for the image or for the whole log |

## Result

`bench/recovery.py --settings gigabit --faults pause --size-mib 1024 --steps 8 --runs 2`: 4 nodes and 8
workers on one busy machine. Both versions ran at the same time. The bound was 4.12 s.

| Seconds, both runs | Before, no spare | After | Before, a spare | After |
|---|---|---|---|---|
| Copying | 1.24, 1.25 | 1.78, 1.85 | 2.43, 2.43 | 1.73, 1.76 |
| Longest step | 4.10, 4.17 | 3.89, 4.00 | 4.88, 4.99 | 3.87, 3.91 |
| Steps per hour afterwards | 7,325, 7,721 | 7,324, 7,751 | 10,210, 10,533 | 10,046, 10,746 |

The two changes were not measured separately, and not on real machines.

There are two costs. Without a spare, redundancy returns 0.6 s later, probably because the restarted
ranks' diffs share the links with the copy. With a spare, the lost ranks restart twice.

## What the tests found

- A backup kept its last log entries for a joining replica, and never freed them once it was the sole
  backup again (seed 77).
- At first, every request behind a delayed acquire waited too, so a second thread could not fetch. The
  cache's bound check reported it in 2 of 100,000 seeds. Now only synchronizations wait.
- 4 of those seeds failed through a mistake in the checker: it reset a replica's log when an evicted
  primary began a copy. After both fixes, seeds 1 to 100,000 passed.
- One fault test killed a restarted rank's node as soon as the rank started, and so relied on ranks
  starting after the copy. That is now a second failure during a recovery, so it waits for the copy.

## Why 4 GiB still misses the bound

16 two-core machines, 32 workers, one pause per run. The bound of 3.69 s uses an earlier measurement
of the links. Times are seconds.

| Runs | Copying | Longest step |
|---|---|---|
| `2451e22` with `--trace`, no spare; the checksums matched the serial kernel's | 0.70, 1.28 | 3.29, 4.46 |
| The same with a spare | 1.62, 1.37 | 4.88, 4.19 |
| `b557c46`, no spare, alternating with the next row | 2.44, 1.16, 1.45 | 4.67, 4.42, 3.78 |
| `2451e22`, no spare | 1.11, 1.52, 1.19 | 3.49, 4.58, 3.81 |

The guess was the cost of the epochs, but each took 0.03 to 0.05 s (once 0.27 s). The traces show the
restarted rank's first step on the critical path: 1.4 to over 2 s, against 0.45 s, mostly computing and
fetching. It runs on the machine that encodes and sends its shard's copy, with two cores that the
tunnels use too. Its diffs then take the same link. The bound allows one shard at the link's full rate
and 1 s for all the rest, including the up to 0.45 s of the step that precede the fault.

Not built: a third replica as the source of the copy needs `--replicas 3`, and restarting the rank on
another machine would make it fetch the whole shard.

## Where the stall of a plain program goes

48 GB on 64 real machines, rows, one power loss at step 215, one run with `--verbose`. The longest step took 12.2 s.

| Phase | Seconds | Limit |
|---|---|---|
| Until the eviction | 2.1 | The failure timeout, 2 |
| The four replays, on four machines. The shards' copies take the first 1.7 s beside them | 4.7 to 7.1 | The ranks' computation since their checkpoint: 22 to 33 ms per step here |
| The rebuilt pages reach the new backups | 1.0 | 120 MB, 0.9 s on the median link |
| The first step, which fetches the rank's pages again and logs them | 1.4 | The same bytes once more |
| All ranks take a checkpoint | 0.6, and then 16 s in which steps take 0.3 s instead of 0.17 | 535 MB per machine |

Nothing was changed. The replay is the largest part, and `--max-replay-time` trades it against checkpoints: one round costs this job about 8 s, so a shorter interval would
lose more than it saves unless a machine fails every few minutes. Two smaller gains are left, and were not built:

- A restarted rank could keep its replayed pages, instead of fetching and logging them.
- Only the restarted ranks need the last checkpoint. But the joint one also postpones the next round, so on average only half of its cost is lost.
