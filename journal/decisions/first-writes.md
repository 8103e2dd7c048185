# The start and the end of a job

## Problem

At 48 GB on 64 machines the first step began after 12 s, and reading one's own strip at the end took 10
to 16 s. `halo` needs less than 1 s for each. Strips that are balanced by wet cells lie up to 3.5 strips
away from the equal parts with which a region starts, so most pages begin at a foreign home. A small grid
hides that, because its strips are displaced by less than one.

The measurements below therefore use the rows of the full grid (27,387 cells, 53.5 pages), and a coast
that runs once from 80% to 40% wet. There are 8 nodes with 2 workers of 187 MB each, in network namespaces
with round trips of 3 ms and 40 MB/s per node. That reproduced both numbers, and showed three causes:

- **The initial contents crossed the network four times:** to the initial home, to its backup, and after
  the first barrier to the writer's shard and its backup. 158,000 of 204,000 written pages moved.
- **The dry end of each row kept its remote home,** because only written pages moved. The final read
  fetched those pages for the first time.
- **Read-ahead failed on those gaps in some ranks.** The move had marked the wet pages as written by
  others, and a stream that leaves such pages starts again. It did so in every row, and took 700 fetches
  for an array instead of 14.

## What each change gains

Four steps; three alternating runs at a load average of 66 to 131 on 32 cores, so the counts are more
reliable than the times. Each row includes the changes above it. All checksums were equal.

| Version | To the first step, s | Final read, s | Busiest node's fetches | Copied pages | Busiest node's MB |
|---|---|---|---|---|---|
| Before | 10.8, 9.2, 9.4 | 7.1, 7.1, 7.6 | 2,261 | 158,132 | 520 |
| Gaps follow their rows | 9.5, 9.3, 10.0 | 0.62, 0.86, 0.78 | 474 | 158,132 | 514 |
| Claims, and streams that continue | 4.2, 4.7, 5.4 | 0.51, 0.66, 0.68 | 362 | 1 | 324 |
| Assumed zero pages | 3.7, 4.7, 4.2 | 0.66, 0.74, 0.65 | 92 | 0 or 1 | 329 |

Of 4.2 s, the launch and the initialization take 0.6 s and the claims 0.1 s. The rest is one copy of the
widest strips to their backups at the link rate, which is the roofline for diffs.

- **Gaps.** Up to 1,024 unwritten pages follow the written page before them. That also shrinks the plan
  for 48 GB from 3.7 MB to 0.34 MB. The root computes it in about 0.45 s. Gaps may fill only seven eighths
  of a shard's quota, so that they do not keep written pages from moving later.
- **Claims.** The node defers the diffs that follow the mapping of a new region. At the next barrier, the
  ranks name their pages before they commit, and the usual migration moves them with nothing to copy. A page
  with several claims stays, and its home decides later by the sizes of the diffs.
- **Streams.** A stream that was already running continues. In the worker's test, the gaps of 309 rows take
  fewer than 30 fetches instead of 2,417.
- **Zero pages.** No write happens before the accesses of a rank that has never synchronized, so its node
  answers with zeros, and invalidates them at the first grant. The gain in time is within the noise here;
  the saved fetches are about 100 round trips per rank.

Single runs with 60 MB per worker and the benchmark's usual terrain started after 3.7 instead of 4.9 s with
tiles, 6.0 instead of 7.2 s with columns, and 8.2 instead of 8.7 s when rank 0 initializes the grid.

## Options that were not built

| Option | Why not |
|---|---|
| A home hands over an unwritten page at any time | Every stage, seal and fetch from a node with an older map would have to be forwarded |
| Commit to the writer's outbox, and seal after the move | Recovery would have to split outboxes by a map that changed after the commit |
| The new home takes the page from its node's cache | It saves one transfer of four |
| The barrier's commit itself waits for the claims | A split barrier would block, and the wait would hold the worker's mutex with signals blocked. A claim is thus a request of its own, which only `tdm_wait_barrier` makes |
| Delta records for claimed pages | By an estimate they are a fifth smaller on this terrain, but the node would have to encode them again |

## Pins

A worker needs no twin for a pinned page, and replication by replay needs the pin. With the strips above,
2,449 of the 225,800 pages that a step writes were never pinned again. Their new home's worker had fetched
them while the previous home's worker, on the same node, could still read the saved twin. A page that
another rank had written twice also stayed unpinned for ever.

A barrier now invalidates the pages that their home's rank has written without a pin, unless another rank
has written them in the last 8 to 16 barriers. The next fetch pins them, and the count is 0 from the third
step. Pins in the grant would save that local copy, but would need a second way to start a pin.

Pages that read-ahead takes from the neighbours' strips needed no change. Other nodes cache 6% of the
written pages in the first step, 1% in the third, and from the twelfth only the halo rows, 0.3%.

## Wrong guesses

- Zero pages were first assumed from a rank's first fetch. A page that all ranks write then had no
  subscribers at the first barrier, and was combined one step later. The scaling test noticed. A rank's
  first eight fetches are real.
- Starting a new stream in each row, so that the stride predictor would find the gaps, left 750 fetches.
