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

## The start and the end under replay

Claims were deleted later, because their moves overtook other messages. With replay the steps send almost nothing, so the start and the end became a job's only
bulk transfers. On 64 machines the start took 10 s and sent 621 MB per machine, and `tdm_finalize_worker` took 3.5 s. `halo` spends 1.1 s outside its steps.

| Option for the start | Verdict |
|---|---|
| Omit the first commit's diffs, alone | Only pinned pages can be unsent. With 64 ranks, 55% of the written pages had a foreign home |
| Claims again, or a hidden barrier before the first commit | Not built. Dirty pages would have to cross a move and become pinned, and a replay could end between the two barriers |
| A function that tells the library the ranks' parts | Not built. The benchmark allows no hints, and existing programs would gain nothing |
| **Choose the initial homes from each rank's first fetch** | No page has contents or copies yet, so nothing moves, and a failure simply keeps equal parts. It costs one pass over the tree for each size of region |

Four nodes with two workers of 187 MB ran 12 steps, with 40 MB/s per node and round trips of 3 ms. The terrain was patched to have rows of 13,693 cells and one bay, which
displaces the strips as in a large job. The versions alternated three times, at load averages of 42 to 119 on 32 cores, so the bytes are more reliable than
the times. Each row includes the changes above it. Every checksum was that of `halo`.

| Version | Launch to exit, s | Start-up | First step | Final read | From there to the exit | Busiest node's MB |
|---|---|---|---|---|---|---|
| `halo` | 1.2, 1.0, 1.8 | 0.2, 0.2, 0.3 | | 0.2, 0.2, 0.2 | 0 | |
| Before (`e713fc08`) | 13.8, 11.9, 15.4 | 3.9, 3.9, 4.4 | 1.6, 1.0, 1.9 | 1.3, 1.0, 1.5 | 3.8, 3.9, 4.0 | 305 to 308 |
| The [exit without the pages](automatic-replication.md#the-pages-of-an-exited-rank) | 8.4, 11.0, 11.1 | 3.6, 4.2, 4.3 | 0.8, 1.4, 1.5 | 0.8, 1.1, 1.0 | 0.4, 0.6, 0.7 | 173 to 178 |
| Homes from first fetches, and no diffs in the first commit | 5.5, 9.7, 8.9 | 1.1, 1.8, 1.7 | 0.9, 1.9, 1.6 | 0.7, 1.6, 1.0 | 0.4, 0.6, 0.5 | 41 to 45 |
| Read-ahead ends with the strip, whose unwritten pages stay | 4.4, 7.9, 7.2 | 1.0, 1.6, 1.3 | 0.6, 1.5, 1.0 | 0.4, 0.7, 0.9 | 0.3, 0.6, 0.6 | 22 to 26 |

| Change alone, with 94 MB per worker | Job | Before | After |
|---|---|---|---|
| Homes from first fetches | `--replication diffs` | Start-up 2.6, 2.8, 2.0 s; 10,884 moved pages | 2.0, 1.4, 1.5 s; 3 pages |
| No diffs in the first commit | Equal strips (`--wet 100`) | Start-up 2.0, 2.1, 2.0 s | 0.6, 0.6, 0.7 s |
| The limit on read-ahead | The same | First step 0.63, 0.65, 0.77 s; 14,160 pages with diffs | 0.44, 0.46, 0.54 s; 5,420 pages |

On 64 machines, one run's start then took 1.6 s.

**The cost is a longer stall after a failure.** The constant arrays are now unsent too, so a quarter more pages follow the replay instead of being on the backup.
With a node killed in step 50, the longest step took 13.0, 15.9 and 16.2 s, against 11.0, 14.7 and 12.8 s before. The whole job was still 2 to 6 s shorter.

- **Wrong guess:** the slow fetches of the final read seemed to come from the gaps after small writes. A log of the fetches showed unpinned pages at the start of each strip.
  The previous rank had read them ahead in the first step, and the rule for pages with one reader had moved them to it.
- A first touch in the middle of an equal strip, as by a second thread, must not move anything. The pages therefore count only if all are near the starts of equal
  parts, or one is outside its part. Strips that all begin late by less than one part are missed, and migrate as before.
- The simulator found that a waiting fetch kept the previous one's pages from eviction, which exceeded the bound of the cache.

### What remains

| Part | Measurement | Obstacle |
|---|---|---|
| Tiled arrays | 16 workers with 1 GB still move 84,000 pages | Their first fetch is a page mask at the region's end, and a dry tile exceeds a shard's limit |
| The first steps and the final read | In a profile, page allocation is the largest part beside the kernel | A memory file allocates each page separately, also a hole that is only read. Mapping zero pages would take one mapping per row |
| The exit | 0.2 of 0.36 s is the kernel's freeing of those files | |
| Periodic checkpoints | 600 steps on 64 machines take none. With `--max-replay-time 3`, one local run's median step was unchanged, at 135 ms | Nothing was changed |
| The stall after a failure | See above | The rebuilt pages go to the new backup before the first commit. Keeping them unsent needs the replay's view to become the live one |
