# Dense blocks, and the rest of a column step

**Problem.** With a [page order](page-order.md), a diff of a column strip has about 50 rows instead of one. The node's shortcuts
assumed at most two, and the protocol thread still took 2.2 to 2.5 processor seconds per step.

## The model

Five local nodes with four workers each run the strips and the row size of 48 GB, with an eighth of the rows, on four cores.
Processor seconds, bytes and memory are the middle node's, times 8. Ranges are three alternating runs, and all had the serial
checksum. Other jobs loaded the machine's memory, so equal runs differed by up to a fifth.

## The node

Each row adds to the previous one.

| Change | Protocol thread, s | Appliers, s | Sent, MB |
|---|---|---|---|
| The page order | 2.23 to 2.54 | 0.47 to 0.55 | 396 to 400 |
| Replicas and caches compare the words of single records | 1.70 to 1.88 | 0.42 to 0.47 | 400 to 404 |
| One home for the pages of a block that have three or more writers | 1.47 to 1.52 | 0.31 to 0.33 | 383 to 390 |
| Prefetches of the targets of later records | 1.24 to 1.47 | 0.28 to 0.33 | 384 to 392 |

- **Words.** A footprint has two ranges. Only one with gaps is replaced by the ranges of its records, so rows and tiles still add two.
- **Homes.** The prototype gave any part to its largest writer, which may be a rank that has only initialized the grid. A node's
  selector may also see just one block of a rank, which always exceeds that rank's limit. A pseudo-random fraction of the part now
  counts, so the limit holds on average. My first version took parts from 8 pages on, which left 52% instead of over 86% of the pages of
  a test with a backup that writes them. Parts now have at least half a block.
- **First writes.** On 64 machines without the order, the protocol thread spent a third of its processor time of the start in searching 256 sets for records
  that depend on a diff. First writes are masked, and depend on nothing, so the filter now skips such blocks. The model is too small to show that.

Rows, tiled tiles and ordinary tiles are unchanged within that noise. The first four pairs of runs of ordinary tiles suggested a loss of
5 to 15%. Two further pairs differed by 2 and 7% in processor time, and in their profiles unchanged functions had grown as much as any.

## Page tables

On real machines, steady steps showed page faults and cleared pages that the model lacked. Twins were the first guess, and wrong.
A worker [frees the page tables](../bugs/page-tables.md) of its alias and of the node's areas at 1/32 of its share of the memory. A strip
of 48 GB reaches that twice per step, and the model, which had the full limit for an eighth of the rows, never did.

| With the bound scaled like the rows | Workers' main threads, s | All threads, s | Memory, GB |
|---|---|---|---|
| Page order, fixed bound | 6.7 to 7.5 | 11.1 to 12.5 | 9.8 to 10.0 |
| **Page order, tables of up to half of the resident pages while the pool has room** | 2.9 to 4.1 | 6.5 to 8.1 | 10.2 to 10.3 |
| No order, fixed bound | 6.7 to 8.2 | 16.4 to 18.4 | 11.0 to 11.3 |
| **No order, the same rule** | 3.2 to 4.2 | 11.2 to 14.0 | 11.7 to 11.9 |

Room in the pool alone was rejected by reasoning: sparse pages would then fill it with tables, faster than the node measures them.
`PageTableLimit.*` tests the rule.

## Rejected: a lower price of a commit checkpoint

The prototype priced it at a quarter of the image, since it travels as a delta. Columns are far above either threshold. Ordinary
tiles, two runs each:

| Part of the rows | Sent per step, MB | Sent in a job of 14 to 16 steps, MB |
|---|---|---|
| Half: whole image; a quarter | 112 to 114; 118 to 119 | 1,327 to 1,331; 1,249 to 1,250 |
| All: whole image; a quarter | About 110 with both | 2,170; 2,124 to 2,130 |

It saves bytes once, and then costs 4% in every step of the smaller job, which is probably the loss that the prototype had shown for tiles.
It would also misjudge a program that rewrites its private memory.

## What remains

With the order, a step takes about 7.5 processor seconds, of which the solver has 0.2.

| Cost | Share | Why it stays |
|---|---|---|
| `mprotect` | 19% | Each of 24 passes walks 53 page table entries for each page of the strip. Sixteen are the minimum with commit checkpoints, and 17 gained 0.3 s in the prototype. Trapping holes instead of guard markers made the walks 29% cheaper in one run, without a change of the total |
| Comparing, twins and refreshing | 13% | Each reads a cold page of 4 KiB for 512 bytes, at about 7 GB/s |

The node's heap has 0.65 GB with the order, and still 1.7 GB without it.
