# The round trips of a step

## Problem

With replication by replay, a step of the 48 GB job on 64 machines computes for about 45 ms and synchronizes for
as long; `halo` synchronizes for 12 ms. A step of `buffered` made 9.7 sequential round trips there, and one of
`staged` 11.6. The targets were 6 and 7.

## Method

8 nodes in network namespaces, joined by `tidemark-delay-relay --delay-us 25000`, with 2 workers each:

    tidemark node ... --replication diffs|replay -- tidemark-bench --size 16MiB --steps 16 --warmup-steps 24 --scheme ...

A count is the mean step divided by 50 ms. It includes 0.2 to 0.4 for computation and wake-ups on a loaded machine.
Every checksum was the same before and after. Eight nodes always had a flat tree, so the first row is the
simulator's count. These runs do not show what a round trip costs on real machines.

## What each change gains

| Change | `buffered`, diffs / replay | `staged`, diffs / replay |
|---|---|---|
| A flat tree up to 72 nodes: 2 hops less per barrier at 64 nodes, 4 at 1,000 | 8.2 / 8.2 | 9.7 / 9.6 |
| Early page updates | 7.7 / 7.6 | 8.8 / 8.7 |
| Seals before the commit | 6.9 / 6.9 | 7.0 / 7.2 |
| A rank's lock is managed on its node (range of 8 runs) | 6.3 to 6.5 | 6.8 to 7.3 |
| Early arrivals | 5.4 / 5.3 | Unchanged |
| [Omission soon after a read-ahead](replication-by-replay.md#the-slow-first-acquire), with 64 MiB and 100 ms | | Replay: from 7.2 to 6.2 |

Before early arrivals, the copied installation lacked the program that runs audits. So the figures for replay are
those of its fallback to diffs, which was noticed only later.

What remains in `buffered` is one round trip for each of two acquires, two releases and the tree.
`staged` has a commit and the tree for each of three barriers. In a grid of 16 MiB one of its gauges is on a page with two
writers, whose late update costs rank 0 one more.

**The tree.** The fan-out is 32 above 72 nodes, which gives two levels up to 1,057 nodes. A fan-out of the square
root would make a node's traffic grow with the job. The cost is at the inner nodes: an empty barrier is 70 messages
instead of 22, and 130 at the root of 64 nodes. The first step after a failure also opens more connections.

**Early updates.** A home used to send its diffs when the release reached it. Now a page that changed exactly once
between two barriers is sent when its next change commits. In `buffered` that is four round trips before the
release, so the transfer of the boundary rows is hidden too.

- The subscriber keeps the diff until the barrier, and applies it after the late updates. Applying it at once would
  have needed new rules for copies that workers read, and for the subscriber's own commits in flight.
- A second change makes the page late again. So does the subscriber's own write after an early delta record,
  because it destroys the base.
- Invalidations stay late. They end a subscription, after which the node would get no write notices.
- A counter that changes several times per step is never early, so it is not sent twice.

**Seals.** There were two delays. A backlog above 16 KiB, which a boundary row or the input log causes, made the
remote seals follow the commit (1 round trip). The limit is now 2 MiB. And the local seal followed the commit, so it
queued behind a neighbour's seal, whose commit arrived half a round trip later.

**Lock managers.** A token took three hops: to the manager, to the last holder, and back. If one of the two nodes is
the manager it takes two, and the acquire's confirmation hides them. So a lock whose number is a rank is managed on
that rank's node. Programs that number their locks otherwise gain nothing and lose nothing.

**A release without writes** returns at once if the rank has a checkpoint and the lock is not reserved. If the machine
fails, the replay ends earlier and the rank repeats the critical section, as if it had been slower. That halves a
read-only critical section's round trips; the flood solver has none. A rank without a checkpoint still waits, because
its lock would get a false `TDM_OWNER_DIED`.

**Early arrivals.** The first verdict on overlapping an empty commit with the barrier was that it is unsafe: a rank
that replays only to its release would repeat the interval on pages that others have changed since the barrier.
That overlooked that the lost entries are constants. They are a commit record, which has the same bytes in every step,
and a `CommitEntry` without diffs. So recovery needs one bit, that the barrier completed, and appends them itself.

- The bit must be hard state. One machine can be the root, release its own workers, and fail before any other node
  has the release. So each node appends a `BarrierEntry` to its ranks' logs, ahead of anything that they do next.
- A barrier that frees a region has an effect before its release, so the root also appends one to the metadata shard.
- If all nodes that have the bit fail too, the rank arrives again. A sweep found this case, since the simulator's
  checker took any return from a barrier for proof of every arrival. Nothing can observe it if the rank is replayed,
  so only protected ranks arrive early, and the checker now waits for an effect of the rank that passed.
- The protocol does not interpret inputs. It stores those of a rank's first empty arrival, and compares bytes.
- The simulator never reached the new path at first, because it adds a contribution to every arrival. Removing either
  `BarrierEntry` now fails a test.

On 16 real machines it shortens a step of 96 ms by 2.7 ± 1.3.

Early arrivals and releases without a wait were deleted in `2cf712e7`, because they acknowledged commits that no backup had.

## Bytes on the critical path

On real machines a step sent 1.3 to 2.3 MB per machine, far more than its boundary rows. A temporary patch logged every request and message of
4 nodes with 4 workers each, at the 48 GB grid's row length with 12 rows per worker. Time ran at a quarter of the real speed, so that the host's
load mattered less: round trips of 12 ms through `tidemark-delay-relay`, 20 MB/s per node through `tbf`, and sleeps in the kernel for the computation.
A figure is the median step less the slowest rank's computation, in three alternating runs with equal checksums. It hides processor costs.

**80% of the bytes were input records.** Each rank logs three neighbouring rows per step, also those of its own machine, whose diffs never leave it.
An acquire refreshed the rows that a neighbour had just committed, although the rank reads them in its next step. The release then waited for
100 to 370 kB. The wrong guess had been that only round trips were left. A row whose commit was sealed but not yet applied was invalidated
instead, and then fetched at the end of the next computation.

| Change | Scheme | Before, ms | After, ms |
|---|---|---|---|
| An acquire leaves more than 16 stale pages to the barrier | `buffered` | 110, 102, 105 | 83, 83, 83 |
| Checked instead of masked input records: 30% fewer input bytes | `buffered` | 83, 83, 83 | 83, 83, 83 |
| The same | `staged` | 179, 177, 176 | 150, 150, 151 |
| The acquire's request precedes the last diffs | `buffered` | 84, 85, 85 | 78, 78, 78 |
| A barrier leaves pages that the next phase does not read to the next barrier | `staged` | 145, 151, 150 | 109, 109, 108 |
| `--unconfirmed-acquires` | `buffered` | 78, 78, 79 | 67, 71, 67 |

`buffered` thus fell from 8.7 to 6.5 round trips' time, and `staged` from 14.7 to 9.0. `halo` needs 56 ms for `staged`, and under one round trip for `buffered`.

- **Deferred refreshes** learn from one miss: a page that the worker fetches while it is deferred is *urgent* for that kind of grant until it is dropped.
  A program that reads much under a lock, or right after a barrier, thus pays one local fetch per page, once.
- **Checked records** have a hash of their base, so a replay that lacks it fails instead of decoding garbage. `DeltaEffort::smallest` saved only 6% more.
  The first version gave `PageLogPolicy` the smaller size. A job with very compressible pages then stopped taking commit checkpoints, and a test
  failed on its storage. The policy still counts the masked size.
- **The request precedes the diffs** only while the rank omits diffs and recently staged at most 512 KiB. More would be transferred under the lock.

## Unconfirmed acquires

With `--unconfirmed-acquires`, a rank whose checkpoint was selected before its last commit gets a lock without its backups' answer. It stays off because
P5 and the simulator's fencing check name the acquire. The check is unchanged without the switch, and with it still covers commits and outputs.
Sweeps of 9,000 seeds with the switch passed, and so did five pause and partition tests of `tests/faults/isolation_test.py`, once each.

The first version also requested the predicted token at the preceding release or barrier. The commit after it removed that:

| Slowest rank | Default, ms | Unconfirmed | Unconfirmed, with prefetch |
|---|---|---|---|
| Two neighbours on different nodes, three runs | 78, 78, 79 | 67, 71, 67 | 76, 75, 77 |
| The first rank of a node, one run | 78 | 67 | 67 |
| The last rank of a node, one run | 81 | 74 | **60** |
| An inner rank, shortly before its neighbours, one run | 87 | 73 | 79 |

The prefetch takes the token from a neighbour that is slightly later, which then waits for a whole critical section. With the confirmation, it gained nothing (78, 77, 81).

## What stands in the way

A step of `buffered` has six round trips, and the trace shows little else: two confirmations, three commits and the tree. `staged` has six too, and twice sends a
node's boundary diffs first to the backup and then to the neighbour. Each of them follows from a promise as it is written.

## Considered and not built

| Option | Why not |
|---|---|
| Request the last step's token during the computation | It gains the same 0.5 as the managers' placement, but only if ranks are in step. A rank that is one to two round trips ahead takes the token from a slower neighbour, which then waits for its whole critical section |
| Send the commit's entries to the root as a second copy | Two failures that the job survives today, of the root and of one other node, could lose an acknowledged barrier unnoticed |
| Let the backups report the commit to the root | It gains 0.5 only for commits without remote seals, and the root would get a message per rank instead of per node |
| Let a release's acknowledgement confirm the acquire that directly follows it | It gains at most one round trip. A rank that is cut off between the two calls gets the lock, so it needs the same exception from P5 as the switch |
| Restore early arrivals | They gain one round trip in `buffered` only. The simulator would again have to accept a barrier that completes on an unsaved arrival |
| Keep the input records of a machine's own rows off the link | It would remove 75% of them, but the ranks of a machine would have to replay together. They now travel during the computation |
