# Read-ahead, and which pages a worker keeps

## Problem

A fetch is a round trip, so first touch needs large batches. But the node sends the changes of every
page that a worker holds, so a page that was read ahead into a neighbour's strip costs traffic in every
step. An accessible page does not reveal whether it is used.

The first design worked for row strips only. On 16 machines with a 12 GB grid, `columns` spent 30 to
60 s in each of its first steps on fetches of about 3 pages, and the final read of `tiles` took 170 s.
Its windows were limited to 63 blocks of addresses, which hold about 200 pages of a column strip. Its
stride predictor needed an unbroken history of equally spaced used pages, kept what it fetched
inaccessible, and so cost a fault per page. A grant dropped every page without evidence of use, which
left irregular gaps that were then fetched one by one.

## Design

`ReadAhead` decides what a fault fetches. Batches count pages, not addresses, up to 16 MiB. Once an
access has consumed 4 MiB, the request also names the next batch, which the node fetches into its cache.

| Fault | Batch |
|---|---|
| Continues a sequential stream | Doubles up to an extent, but grows by half between 4 and 32 pages, and then is a quarter of the stream's length. On pages that others write it is a quarter from the start |
| On an absent page in or beside a stride pattern | The pattern's pages. It grows fourfold at first, and then is an eighth of the pages so far |
| On an invalid page that the worker holds | The other such pages of the block, and three times as many with each consecutive fault |
| In an extent whose isolated faults have reversed their direction four times | The extent |
| The first two after an acquire | Only the sequential window |

**Stride patterns.** Four equally spaced faults that start streams create a pattern. The pages of a
rectangle are those whose position modulo the stride lies in one interval, where both are real numbers.
Fetched pages are accessible at once, so the only samples are faults: one at the end of each batch, and
the misses. The pattern is the narrowest band around its samples, plus a margin. A miss moves an edge
by at least the margin, and completes the rows that were already fetched. Patterns outlive barriers,
so the initialization of a tile also serves its final read.

**Use.** `UseEstimator` is the second-chance algorithm, with the other workers' changes as its clock.

| Event | Effect |
|---|---|
| A page faults, has a diff, or lies between two faults of a stream | It is *used*. In a randomly accessed extent a fault counts for its block |
| Update 1, 65, 129, ... of a block | Its pages are no longer used |
| Another refresh of a page that is not used, or its refetch as update 9, 73, ... | The page is *probed*: inaccessible until it faults |
| A refresh or a barrier names a probed page | It is dropped |
| A page stays invalid for 8 to 16 barriers | It is dropped |
| A page is fetched after a grant has named it, or in a randomly accessed extent | It is *hot*: the node refreshes it at barriers |

Overshoot is therefore paid for three updates, and a rank that initialized the whole grid ends up
holding its strip.

## Strided access

A stencil on 8 arrays with the row length of the 12 GB grid (26.7 pages), two locks and a barrier per
step, 21 steps and a final read; 8 workers on 2 nodes. Strips are 0.42 pages wide and have 1,500 rows.
Tiles are 3.3 pages wide, have 400 rows, and the steps use a triangular half. Counts per worker for the
whole run, one run each:

| | Fetch requests | Faults | `mprotect` calls | Pages that the nodes received |
|---|---|---|---|---|
| Strips, first design | 3,550 | 27,529 | 114,313 | 256,637 |
| Strips, patterns and second chance | 383 | 2,972 | 41,482 | 223,666 |
| Tiles, first design | 2,876 | 15,593 | 46,436 | 110,458 |
| Tiles, patterns and second chance | 390 | 3,965 | 12,115 | 86,532 |

The margin was chosen by running `ReadAhead` alone on 100 random rectangles of 6,000 pages per
traversal. Each cell has the fetches (median / 95th percentile) and the median ratio of fetched to
touched pages, which includes the overshoot beyond the last row:

| Margin, as a fraction of a run | By rows | Stride near a whole number of pages | By columns |
|---|---|---|---|
| 1/16 | 32 / 39, 1.25 | 33 / 40, 1.22 | 58 / 135, 1.33 |
| 1/32 | 33 / 42, 1.16 | 36 / 52, 1.16 | 85 / 266, 1.25 |
| 1/64 | 35 / 48, 1.13 | 38 / 75, 1.13 | 146 / 412, 1.21 |
| 1/64, times 1.5 with each consecutive miss, up to 1/8 | 34 / 43, 1.14 | 35 / 42, 1.14 | 53 / 92, 1.47 |

The last was chosen, with a limit of 1/16. Where a run covers more than two thirds of its row, the
sequential window can bridge the gap. Whole rows are then fetched, until the probes drop them.

The flood kernel on the largest of the 64 tiles of the 12 GB grid, a coastal one, takes 242 fetches to
initialize, 386 in its first step and 395 in its final read.

Wrong guesses:

- That a batch of held pages can always omit the probed ones. If an acquire has invalidated those, a final
  read fetches them one by one: 22,415 fetches for one array of that tile when `ReadAhead` runs alone,
  against 13 if a fault on a probed page includes the others.
- That every refetch may probe. Moving homes then made each page of a strip fault: 9,600 to 11,200
  faults per worker against 2,200 with 2,500 rows.
- That any pattern near a fault may take it. Arrays within one region then spoil each other's patterns,
  at several times the fetches. The pattern with the nearest sampled rows takes it.
- That equally spaced faults are rows. Four dense arrays in one region look the same, and the pattern
  then tripled their faults. A long stream outside the latest row now ends the pattern.

## First reads against the link rate

`run_first_read.py gigabit --nodes 4 --size 512MiB --write-steps 2`, at a load average above 100. For a
single reader, the benchmark was changed so that only rank 0 reads the last part. The rate counts the
words that are read, as a fraction of the link rate; three runs:

| | Tile | Column strip | Whole grid |
|---|---|---|---|
| One reader | 0.83, 0.84, 0.85 | 0.71, 0.74, 0.74 | 0.88, 0.90, 0.96 |
| Four readers | 0.58, 0.60, 0.60 | 0.35, 0.37, 0.37 | |

Whole pages limit the tile to 0.89 and the strip to 0.80. Four readers miss the target of 0.7. With strips
they all start at the first home and share its link, which only a prefetch far beyond the evidence could avoid.

This grid's rows are 16.002 pages long, which exposed two cliffs:

- Doubling windows ended exactly at the next row of a tile of half the width, so whole rows were fetched:
  0.44 for four readers, in one run. Short windows now grow by half.
- A strip continued the stream that had written the reader's rows. Long windows end at extents, and so
  always at the same column: 0.30, 0.34 and 0.38 for one reader. A stream now starts again when it
  leaves pages that others write.

The second chance has a cost. In one run each, the nodes of `rows` (512 MB, 8 workers on 2 nodes) received
2.3 times the few pages that they did with the first design, in half the fetches. `transpose` (64 MiB, 4
nodes) made a tenth of the fetches, but the pushes at its start grew by those of 9 steps. Its later steps push
3% more.

## Measurements of the first design

`tidemark-bench --size 256MiB`, 4 nodes and 4 workers, on a busy machine.

- Rows: coherence traffic was 0.16% to 0.18% of replication traffic in steady state.
- Columns: 92,300 remote fetches in a run without the stride predictor, nearly all at first touch, and
  16,100 with it. Rows are not a whole number of pages, so the predictor uses a fractional spacing and
  widens each run by one page.

Three alternating runs, 4 nodes on 8 cores, `loopback`:

- Random reads (`table`, 64 MiB): the first step took 1,139, 1,254 and 1,223 ms with 42,650 fetches, and
  252, 269 and 269 ms with 1,788 when extents are fetched. Without the exception for written extents,
  `sparse` took twice as long for its first step.
- 4,096 locks on 64 pages, 8 workers: 0.66 fetches per operation and 8,621, 8,461 and 9,626 operations
  per second with the other used pages; 0.41 and 8,585, 10,560 and 10,630 without them.

## Rejected, and wrong guesses

- Invalidating instead of refreshing when a lock grant carries more than 256 pages, to shorten the
  critical sections of a column layout. The next step needs these pages, so the copy only moves into its
  faults: 64.7, 59.5 and 54.8 ms per step against 54.4, 59.1 and 56.7. Applying the three grants takes
  about 10 ms of that step, and waiting for the pushed pages at the barrier about 20 ms.
- Not counting a write as use if its block changed other pages in its previous interval. On `sparse` this
  sends 27% fewer bytes but fetches 22% to 50% more often, one round trip each: 291 and 320 ms per step
  against 241 and 257 on `gigabit` (two runs, on busy cores), and no gain on `loopback`.
- Deriving a stream's length from the accessible pages before the fault needs no table of streams. But
  a worker's own strip precedes its neighbour's boundary row, so every fault there would look like the
  end of a long stream, and the overshoot would be fetched and dropped in every step.
- Fetching whole blocks at the first touch of a column would transfer the grid once per worker.
- A stream first ended where its window did. A scan over a region in which every other page was already
  valid then never continued a stream, and fetched page by page.
