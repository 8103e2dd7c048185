# The cost of a small diff

**Problem.** At 48 GB a column strip is 512 bytes wide, so a node stages 366,000 diffs per step. It also prepares as many
as a home and as a backup, applies them to three copies, and reports 92,000 stale blocks to each worker three times. That
is about 3 million operations on one thread. After [commit checkpoints](commit-checkpoints.md) this thread was the
bottleneck, and no function had a tenth of its time.

A few nodes reproduce this: the strips and the row length are those of 48 GB, and the rest of each row stays unused.

**Roofline.** A node sends 395 MB per step, 4.9 s at 80 MB/s, or about 310 MB when its backup writes the same pages. The
data path alone takes 0.3 s on four cores. Each diff also touches a page that is in no TLB, twice on this thread.

## Options

| Option | Verdict |
|---|---|
| One object for many ranges, from the worker to every copy | Not built. Versions, copysets, pins and staleness are per page and stay so, and that is most of the profile. It would save allocations and framing, and replaces the diff in every layer |
| **Flat tables, and batches where diffs cross a thread or a socket** | Chosen |
| A second protocol thread for the backups | Not built. The replicas share pins and the store. It could take a fifth of the work |
| Huge pages for the heap (`MALLOC_CONF=thp:always`) | 654 instead of 783 ms per step at 1/8 of the rows, side by side, for 6% more memory. Not the default, because small memory limits cannot afford it. An extent hook that advised only large extents deadlocked inside jemalloc 5.3 |

## What changed

The shares are those of the protocol thread in a profile at 1/4 of the rows, before the changes.

| Cost | Share | Change |
|---|---|---|
| Tree and hash nodes of copysets, holders, the cache, stored pages and diff sets | About 25% | `BlockMap` and `DiffSet` are arrays in chunks, and per-page arrays hold four pages inline |
| Copies and allocations | 16% | A bulk interval's diffs are logged without copies, and stages share a frame |
| Applying diffs to the cache | 9% | Prefetches, and a local diff is repeated only after one that overlaps it |
| `DiffLog` | 5% | One array, with a list for each block |
| The store's queue | 3% | Batches of 256 without a mutex for each diff. A thread can still take over one block |
| Acquires | 5% | Pages that an acquire has invalidated are not reported again |
| Searching the other writers' prepared diffs for [dependent records](checked-records.md) | 8%, measured later | `OverlapFilter`, which costs a third of that |

These were not timed apart: the machine had a load of 50 to 180, under which equal runs differed by a third.

## Results

Six four-core machines with the strips of 48 GB, one run each, on different sets of machines:

| Code | Sent per step, MB | Step, s | To the first step, and the first two steps, s |
|---|---|---|---|
| Before, on 64 machines | About 1,800, scaled from local nodes | 20 | 63 |
| Commit checkpoints, checked records, flat tables | 395 | 8.6 to 9.7 | 17; 35 and 19 |
| Also the overlap filter, and backups that write the page | 305 | 8.2 to 10.3 | 20; 38 and 20 |

**The target of 5 s is missed.** In the first run the protocol thread was busy for 6.7 s of a step: 1.3 s in the barrier's
updates, 0.4 s in its grants, and the rest in stages and commits. The second run was not profiled, and its changes show no
gain. The profile stayed flat, so the wrong guess was that containers made up most of it: they were a quarter. What remains
needs fewer operations or more threads, and so one of the options that were not built.

## The start

Two costs grow with the number of machines, and do not show on a few. The root merged five million claims, and sent
a plan of 27 MB to 63 nodes, which is 21 s of its link. Both tables now use a tree with a fan-out of 4. Queries and
releases stay in the barriers' tree, because a query that overtook a release would be answered for the wrong barrier.
With 256 workers on 16 local nodes and 1/64 of the rows, the root's work on tables then scales to about 3 s. The start was
not timed on 64 machines.

That run also showed a quadratic cost: until the homes move, a shard has prepared diffs of all 256 writers.

## Memory

Unchanged, at 12.4 GB per machine. Page tables take 1.8 GB, because each worker maps 48 GB sparsely four times. By
calculation the four views take 3.6 GB, and their twins 2 GB. Sharing twins was not attempted.
