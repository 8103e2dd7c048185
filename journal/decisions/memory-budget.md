# One memory budget

All figures are single runs on one loaded 32-core machine. A peak is the anonymous memory and the memory
files of a node and its children, sampled from outside every few milliseconds.

## Problem

`--memory-limit` was divided in five files: replicas up to all of it, workers half, snapshot copies a
quarter, migration a quarter and the cache a sixteenth. A worker's half was divided by the initial number
of ranks, so a rank that restarted on a survivor added to it. With 512M, 3 nodes and a 384 MiB grid, a
survivor reached 684 MiB. At the same time, the cache stopped at 256 MiB on a 16 GB machine.

## Options

| Option | Assessment |
|---|---|
| Fixed fractions that add up to 1 | Not built. With 16 GB, 750 MB of grid and 5 workers after a failure, a worker gets about 2.1 GB, and column layouts need up to 2.8. A rank that initializes the grid gets no more than the others |
| Grants from the node | Not built. Each growth costs a round trip, and reclaiming waits for a worker that may be blocked in a commit |
| **A ledger in shared memory** | Each worker and the cache publish their usage, and compute their own allowance from all entries. Nobody waits. A futex wakes idle workers, which then evict |

The pool has two sizes. The *hard* one follows from the limit, the replicas and the live heap, and decides when
uncommitted data fails. The *soft* one also subtracts what the node measures, and decides only when clean
pages are evicted. A fragmented heap therefore costs time, but ends no job.

A worker is charged for the copies of its diffs on other nodes, because its own node holds about as much
for others. Measuring those on arrival would be late by the time that an eviction takes.

Survivors wait in a commit, with their mutex held, exactly while the copies arrive and the lost ranks
restart. They cannot evict then. So clean pages leave that memory free beforehand, and an account grows only
into memory that is already free.

## Results

`tidemark-bench`, with one node killed in mid-run:

| Job | Limit, MiB | Peak, MiB | Outcome |
|---|---|---|---|
| 384 MiB, 3 nodes, before | 512 | 684 | Finishes |
| The same, now | 512 | 490 | Warned at the start; ends with the sizes after the kill |
| The same | 768 | 685 | Finishes |
| 2,250 MB, 3 nodes, 12 workers | 4,400 | 3,656 | Finishes |
| 256 MiB `columns`, 4 nodes, 8 workers | none | 979 | Finishes |
| The same | 900 | 612 | Finishes, with the same checksum |
| 256 MiB `random`, a snapshot every 0.5 s | 560 | 420 | Finishes |

The cost falls on jobs near their limit. The 384 MiB job takes 478 MiB without a failure. Under 512M it
evicts, stays at 453 MiB, and its median step takes 179 ms instead of 51.

## Superseded stages

Each timed-out acquire and each kernel stages the dirty pages again. Homes kept every version until the
commit: 200 rewrites of 4 MiB took 840 MiB at the home, and take 45 MiB now. Homes, replicas and queued
requests free superseded records on arrival. That does not bound the versions in transit on a slow link,
so a worker waits for its backups and homes after superseding a sixteenth of its share.

## Peaks above the limit

With six copies at once, two tests of jobs that run out of memory exceeded their limits. A trace of the
node's heap, memory file and workers at each update of the limits showed these causes:

| Cause | Change |
|---|---|
| The home map of a new epoch starts empty, so the pool grew from 135 to 190 MiB while a replica of 59 MiB arrived | The mapped size does not shrink during a recovery |
| A recovering node had 127 MiB of live heap, of which its workers were charged for 55 | Live heap beyond the charges and the reserve reduces the hard pool. Free pages do not |
| A worker that waits in a commit never checks the pool: it held 175 MiB of 135 | The node ends the job at an excess of 1/16 of the limit |
| The background threads were 34 MiB behind a growing heap, with a pool of 8 MiB | The event loop applies a backlog beyond 1/8 of the pool itself |
| Replicas could take the smallest pool although the worker occupied it | That check counts the worker's memory |

| Job | Limit, MiB | Highest peak before | After |
|---|---|---|---|
| 176 MiB on 3 nodes, one killed | 384 | 419 (5 of 30 runs above the limit) | 358 (0 of 60) |
| A heap that outgrows the limit | 128 | 133 (1 of 42) | 121 (0 of 90) |

Without the first change, the first job reached 371 MiB in 18 runs. The others were not measured apart.

## Wrong guesses

- jemalloc's dirty pages were suspected of those peaks. At the highest ones, nearly all of the heap was live.
- Shadows first got what the workers' current usage left. Shadows then displaced the workers' pages, which
  made room for shadows: 20 starts in 40 steps. The rule now depends on the replicas' size.
- The forecast was first printed at the first region that did not fit, and named half of the grid.
- A forecast from the mapped size alone gave no warning to ranks that share all their pages. It now also
  uses the third highest measured use between two barriers.
- Eviction can keep a job alive that is far too large: `columns` at 600 MiB stayed at 542 MiB, but had not
  finished after 150 s. Nodes now report evictions that persist.

## A forecast that is an upper bound

A job at the limit that `doctor` named ended after one crash in 8 of 8 runs if its ranks moved to another
strip. The forecast charged a rank for its pages and one diff per replica, 3 shards in all. A rank that
writes another home's pages also has twins, and keeps its diffs while the home and the home's backups hold
them too: the nodes measured 120 MiB for a strip of 24.

| Option | Assessment |
|---|---|
| Evict staged pages and their twins | Not built. A second write to such a page needs its staged diff back, and the diffs remain |
| One worst-case forecast for `doctor` and running jobs | Not chosen. It warns jobs with fixed strips that do fit, such as 112 MiB on 4 nodes under 272M |
| **`doctor` names the bound; a running job warns from its expected or measured use** | The bound is pages, twins and diffs for each rank, and one diff of each replica. Diffs count with 9/8, for their masks |

Migration could take half of the memory that the diffs need. It now grows shards only into what the bound leaves.

For 192 MiB on 4 nodes with 8 workers, the forecast rose from 436 to 628 MiB, and the peaks through a crash
were 516 to 541 MiB. Nine other shapes, with 3 to 8 nodes, 3 to 20 workers and 2 or 3 replicas, all finished.
Eight peaked at 61% to 96% of their limits. The smallest, 32 MiB, took 114 MiB of 113, because the process
reserve shrinks with the limit and a worker's fixed costs do not. The bound now adds 8 MiB per rank.

An etcd member has 10 to 13 MiB of anonymous memory and maps 20 MiB of its executable. Any node may have to
start one after a failure, so every node of a job on several hosts sets 32 MiB aside.

Nodes measured only their direct children, and so missed a program under a wrapper script. They now walk
`/proc/PID/task/*/children`. A scan of all of `/proc` would be quadratic in the nodes of one machine.

## Small live diffs beside superseded ones

A diff keeps its arena segment of 4 MiB, or its message, allocated. A program that appended 8 KiB to a log
with each rewrite of 4 MiB took 787 MiB under a limit of 256.

| Option | Assessment |
|---|---|
| Copy all small diffs | Not built. Any threshold leaves an amplification just above it |
| Punch holes into the arena | Not built. It does not free messages, and the address space still grows |
| Each set of diffs copies the survivors of its own superseded diffs | 57 MiB for that program. But with a foreign home the rewritten and the appended diffs are in different sets, and share segments: 90 to 106 MiB for 100 rewrites of 2 MiB |
| **One sweep over all sets of a node** | It runs with each update of the limits. The foreign home takes 37 to 46 MiB in 20 runs |

A sweep follows each time that more bytes were superseded than are live and uncopied, and copies the diffs
that see their second sweep. So the diffs of pages that every round rewrites are never copied, and the others once.

## A cache that evicted with free memory

`PageCacheGrowsWithThePool` once evicted 576 pages. Its job ends just below the pool's target. Below the
target, an account's allowance was the distance to the target; above it, the account could also grow into the
slack of 1/16. A worker computes its allowance after it has grown, but the cache receives its own every 5 ms.
If that happened just below the target, the next read-ahead window exceeded it. With limits of 930M to 960M,
9 of 18 runs evicted 64 to 768 pages. The allowance no longer depends on the account's own usage. Then 0 of 18 did.

## What the sanitizers found

An assertion of `std::clamp` in the API tests showed that the home map's update after a recovery omitted
the charged size. It restarted at 0, so a node accepted regions that did not fit, and it wrapped when a
region was freed.

## Replays

`HoldsThroughTheLossOfANode` reached 294 and 331 MiB against its limit of 272 MiB when automatic restart
became the default, before a replay loaded its pages on demand. After that change its peaks were 234 to 262 MiB,
and 213 MiB with `--restart phases`. A replay had 30 MiB of pages and 9 MiB of private memory, but published no
usage. The node found it only with the next sample, up to 5 s later, while the other workers grew into the
memory that had been reserved for the recovery. A rank's account now starts with that reservation.
That did not lower the test's peak (229, 249 and 256 MiB), which usually follows the replay.

| Gap that remained | Change |
|---|---|
| The reservation omitted a replay's copies of unchanged pages, which follow the limit and not the shard | It includes them |
| An audit or a rebuild has no account, and was only sampled | With replication by replay, clean pages always leave room for one per backup. The bound includes them |
| The interval between samples was 200 times their elapsed time, so a busy machine, which needs them most, got one in 5 s | It follows their processor time |

Before these changes, 24 runs of that test, four at a time on four cores, peaked at 232 to 249 MiB. The pool fills
up to 238 MiB by design, and the peaks fell into ordinary steps after the recovery.

## Layouts

The bound assumed one writer per page. Each further writer adds a copy, a twin and a mask, so narrow columns
need up to twice the grid in every worker.

| Option | Assessment |
|---|---|
| A bound for any layout | Not chosen. It would reject 48 GB on 64 machines of 16 GB, which fit with up to 5 writers per page |
| Evict dirty pages, and restore them from their staged diffs | Not built. A replay would still hold every page that its rank changes |
| An option for the layout | Not chosen. Without it, the answer would again hold only for row strips |
| **`doctor` names the writers per page that fit** | It needs no knowledge of the program |

`tidemark-bench --wet random` at the smallest limit for that many writers, with a node killed at step 8:

| Layout, MiB, nodes, workers | Replication | Writers | Limit, MiB | Peak, MiB |
|---|---|---|---|---|
| Columns, 64, 4, 8 | Diffs | 8 | 695 | 458 |
| The same | Diffs | 4 | 452 | 387 |
| The same | Replay | 4 | 682 | 439 |
| Tiles, 128, 4, 4 | Diffs | 2 | 743 | 526 |
| Tiles, 96, 3, 6 | Replay | 3 | 1,037 | 513 |
| Rows, 128, 4, 8 | Replay | 1 | 672 | 259 |
