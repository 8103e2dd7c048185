# Exclusive pages

**State: behind `--exclusive-pages`, off by default.** Commit `ab7a1aef` first added it. `6be2fe0d` reverted that, because it had had neither the linters
nor the whole test suite.

## Problem

Under [replication by replay](replication-by-replay.md), each step copies every written page into the primary, hashes it and write-protects it.
A prototype showed that only removing all three gives a step near `halo`'s, but it did not survive a crash.

## Design

An unsent page that nobody else has held for four barriers becomes *exclusive*: it stays writable, and no replica stores it. No other worker then
has a copy or a diff, so no seal or recovery changes it. A fetch, snapshot, move or loss of the checkpoint *recalls* it. The owner returns it while it
waits at a barrier, or in its next commit, and its hash enters the replicated log before anyone sees it. Read-ahead omits such pages.

**Why that is exact.** Every byte that leaves a rank has a hash, which every later replay verifies. The other ranks depend only on those bytes, so
replacing the rank's execution by a replay that passes gives a legal execution. That requires that the private memory and the pages come from one replay, and that
the first execution never continues.

| For an owner that is blocked inside an interval | Verdict |
|---|---|
| Wait for its commit | Deadlocks if it awaits the reader's lock or pages |
| Serve its present bytes | Breaks I1 for a racing reader |
| Commit early | Breaks I2 |
| A detached replay beside the live owner | The reader gets one execution's bytes while another continues, and no hash can compare them |
| Hash all writable pages at each commit, so that one can | Not built. Three commits per step would each read both time levels, about six times today's hashing (computed) |
| After 2 s, restart the owner from its checkpoint | Chosen. It is also why the switch is off by default: a healthy job can restart ranks |

Hashing blocks while they are in the cache needs a fault per block, which is the protection that had to go. It was not built. A rotating 1/64 of
the blocks is hashed at each barrier, as a check of the replay itself.

## Measurements

Rows at 3 GB on one idle machine with 32 cores: 8 nodes, 32 plain workers, 200 timed steps and no periodic checkpoint. The table has the minimum, median and maximum of three
alternating runs of commit `ab7a1aef` and its revert. All checksums were equal, and no recall timed out.

| | `halo` on Open MPI | `--replication replay` | With `--exclusive-pages` |
|---|---|---|---|
| Median step, ms | 28.3 / 28.9 / 30.0 | 78.7 / 85.3 / 90.2 | 35.3 / 37.4 / 38.2 |
| Whole program, s | 6.2 / 6.4 / 6.6 | 18.6 / 20.4 / 20.8 | 10.3 / 10.6 / 11.3 |
| Final read, s | 0.05 to 0.06 | 0.15 to 0.16 | 0.34 to 0.47 |
| Pages listed by commits, millions | | 59.8 | 3.1 |
| Peak memory, GB | | 8.3 | 7.7 to 7.8 |

The step takes 1.29 times `halo`'s, against a goal of 1.25. The gain of each part alone, the steady memory and real machines were not measured.

On [sixteen real machines](../measurements/real-machines.md#sixteen-machines) the switch gained nothing measurable. After the round trips were shortened, it [took 69 instead of 135 s](../measurements/where-time-goes.md#what-stands-in-the-way) on one group of 64.

## What went wrong

- All four ranks timed out in the final read. A worker omits pages that it has only opened, so dry pages had probably become exclusive for a rank
  whose part they are not in. With zero pages excluded, no timeout occurred.
- Faults at a strip's edges then opened those dry pages in every step: 4.7 million listed pages. A grant now clears the write predictions of its extents.
- A snapshot's image may be a checkpoint with a log, whose replay no stored hash binds to the snapshot's pages. With the switch, only a checkpoint at the barrier is accepted.

## Under `--replication auto`

- That mode does not report events, but the worker records second threads and signal handlers in every mode. A commit after one returns the pages, which stay unsent. Otherwise
  the owner could not tell at a barrier whether a handler has written them, and a reader would wait for the timeout of 120 s.
- The policy counts exclusive pages as unsent. It would otherwise select diffs as soon as the commits list few pages.
- The final commit sends them as images.

## Why it cannot be the default

The default must end no job that diffs would save. Take a program whose replay fails, and a rank that first reads another's page while that owner is blocked inside an interval. The owner may
have overwritten the committed bytes, and no copy exists, because that copy is the cost that the switch removes. Waiting deadlocks, and a replay fails. Only the owner's present bytes
remain, and serving them breaks I1 for a racing reader. So a default needs either a weaker I1 or a copy in every step. [Deferred copies](deferred-copies.md) make that copy cheaper.

## Tests

`tidemark-simulate --exclusive-pages` selects `replay` or `auto` for each seed, and aims half of its faults at a recall or a return. `restart_jobs.exclusive` has real processes: kills,
a move, a snapshot, racing readers, a cycle through a lock, a signal, `fork`, and a replay that differs in a page that a reader has seen. None was checked by mutation.

The recorded workload's tag `exclusive` runs it under random faults.

## The final read

It took 8 to 13 s on 16 machines, and on 64 machines 71 healthy ranks restarted in it. The return of all pages in `tdm_finalize_worker` was the first suspect, wrongly:
that follows the read. A strip's first page also has the dry end of its neighbour's last row. In an array without a halo the neighbour first touches that page in the final read,
and waits for the owner's commit, while the owner waits for the next rank in the same way. That is a chain through all ranks, not a cycle. A strip's first and last page
now stay shared, and returned pages get [deferred copies](deferred-copies.md). With both changes, 24 ranks on one loaded machine read for 0.16 and 0.12 s instead of 0.43 and 0.30 s.

## To continue

1. Simulate full disks: the replay after a timeout needs the owner's disk.
2. Ranks that read each other's pages for the first time in one step are all restarted. So are those in a chain that takes more than 2 s.
3. With split barriers that write between their halves, a snapshot has no processes.
