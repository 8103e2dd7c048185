# The step and the start of tiled arrays

**Problem.** On 16 real machines, tiled tiles and compact columns took 0.38 and 0.36 s per step. They computed twice as long as `halo`, and started in 10 and 14 s.
On 64 machines, the one with the last column strips arrived last at two thirds of the barriers.

Unless stated, figures are from 4 workers with the shapes of the 48 GB grid, on a machine with a load average of 40 to 130. So only counts and processor times are given.

## Causes

| Guess | Finding |
|---|---|
| Faults, page size or the checks slow the flood kernel | Wrong. With spare cores, tiles computed for 25 ms against `halo`'s 22. On four cores they took 39 ms, and so did rows (42). The node's copy into the primary needs as much processor time as the kernel, and shared the cores. That copy is [now deferred](../../docs/design/deferred-copies.md) |
| Cache aliasing | Right for the compact mesh, which took 189 ms per step, 126 without huge pages, and 84 with private memory. All arrays began at offset 0 of a huge page |
| The last strips compute more | Wrong. Their machine sent 80 to 130 MB/s during the steps, and five others at most 36. The bed of 1,460 MB had used that shard's whole quota of moved pages, so the wet pages kept foreign homes |

Before these changes, a step of tiles had these parts, in units of the kernel's processor time: the node's copy 1.0, hashing 0.65, packing 0.55, the write check 0.16 and comparisons 0.15.

## Each change alone

| Change | Before | After |
|---|---|---|
| Each array starts 0 to 15 pages into its memory. Compact mesh of 300 MB, ms per step, alternating | 229, 261, 281 | 153, 146, 203 |
| Only changed runs of a halo are unpacked. Opening 112 MB of columns, half of whose edges have changed, processor ms | 6.4, 6.3 | 2.6, 2.3 |
| Those runs are prefetched. Samples of the unpacking per 100 of the kernel, one run | 16 | 9 |
| Pages are assembled, hashed and checked in the cache. Packing and hashing 112 MB, processor ms: columns | 42, 44 | 30, 28 |
| The same: tiles | 47, 44 | 33, 35 |
| The same: compact tiles | 35, 35 | 23, 27 |
| The same: 25 MB of columns that are not compact | 39, 40 | 36, 36 |
| Packing opens exactly the changed pages, and writes through the alias. The last strip's samples per 100 of its kernel, one run: `mprotect` and hashing | 52 and 55 | below 4, and 23 |
| Permuted elements are packed in the order of the region. 500,000 elements, each displaced by up to 300, fastest step in ms. The row above alone had made it 74 to 77 | 32, 36 | 18, 20 |
| A chunk after a full one is allocated as a huge page. System seconds of a job with two steps, alternating | 4.2, 4.0 | 2.8, 2.7 |
| One fetch for an array's edges, and one for its tile. Remote fetches of 8 ranks in four steps: columns; tiles | 906; 784 | 170; 210 |
| An oversized part of a region does not follow its first writer. 32 columns, 10% wet, 102 steps: pages in diffs, three alternating runs | 476,800 | 191,000 |
| Unwritten tiled arrays take the homes of one of nearly their size. MB sent by 32 ranks with 1 GB in 22 steps: columns; tiles. Rows send 558 | 1,424; 1,080 | 1,082; 894 |

The last two rows were not measured on real machines. Their step times on loopback did not differ beyond the noise.

## Together

An idle EPYC machine with 32 cores, 8 nodes and 32 workers, in three alternating runs with equal checksums. "Before" is `4b81578d`, and "after" adds only the changes above, without the last two and that for permuted elements.

| Job | Median step before, ms | After | Whole program before, s | After |
|---|---|---|---|---|
| Tiled tiles, 3 GB, 42 steps | 111, 110, 116 | 98, 95, 95 | 9.3, 8.6, 9.1 | 7.6, 7.4, 7.7 |
| Compact columns | 118, 119, 119 | 98, 101, 98 | 10.5, 10.1, 10.1 | 9.2, 9.2, 9.0 |
| The same with `--exclusive-pages` | 101, 103, 101 | 76, 79, 78 | 9.9, 9.8, 9.5 | 8.8, 8.6, 8.4 |
| Compact mesh, 1.5 GB | 115, 114, 120 | 99, 102, 98 | 6.6, 6.5, 6.6 | 5.8, 5.5, 5.5 |

## Languages

A Jacobi iteration on 4 tiles, one run each on the loaded machine. At 128 × 128 cells a step took 3.1 to 5.5 ms in C, C++, Fortran and Python, and 1.3 to 1.6 with private arrays and the same barrier.
At 4,096 × 4,096 the compiled languages took 59 to 86 ms against 27, and Python 77 to 133 against 95. No language differed beyond the noise.
Small jobs pay most for the [single steps](tile-checks.md), 0.3 to 2 s under that load. A quarter of that is the debug exception, and a quarter `mremap`.

## What stands in the way

- **Exclusive pages** apply to tiled arrays as to any region, but packing remains. Omitting it for them would save only the stores, because the checks must read each written cell before the commit. It was not built.
- **The initial values** still go to foreign homes, and then move. The survey of first fetches gives each rank one contiguous part within a quota of addresses, and the last strip is 60 times an equal part.
- **The peak of columns** is the last strip's bed in its window, its view and the replicas: 6.9 to 7.7 GB at 48 GB without `--memory-limit`. Evicting windows without a limit would refill those of every large rank in its first three steps.
- **The final read** of that strip summarizes 11.7 GB of mostly dry cells. Two thirds of its samples are the program's own. It also logs most of the bed again, 1.25 GB, for a reason that was not found.
- **Ordinary regions** also start at equal offsets of huge pages. Their addresses are part of the stored format, so they were not shifted.
- **Unchanged columns** have no dominant function. With the 48 GB grid's stride and 16 ranks, the protocol thread and the workers each had 40% of the samples. The thread's largest function, `memmove`, had
  5 to 9% of its own, and the workers' largest, the page walk of `mprotect`, 14 to 17% of theirs. Nothing was changed for unchanged columns or tiles; diffs of whole boxes remain the only known way to 4 s.
