# Tiled arrays

**Problem.** At 48 GB, tiles made 1,260 steps an hour and column strips 229. Reads within a page are invisible, so a machine with columns
receives two foreign words for each of its own, and encodes 366,000 diffs per step. No change of the protocol can avoid that traffic.

**Decision.** The program declares its tile and halo. Each tile is stored densely in an ordinary region, so each page of the protocol has one writer,
and the program accesses a private *window* with its own indexing. The protocol and the node do not change.

| Invariant | How |
|---|---|
| A commit has all earlier writes to the tile, and both copies of each edge | Each synchronization call closes all windows, and packs the written chunks |
| A closed window is a function of its region | Checkpoints omit windows. A restored process fills them again |
| No window is open across a grant or a checkpoint | An access during such a call ends the job |
| After a checkpoint, the live rank reads each page that a restore would | `Window::read_tile_pages`, at each chunk's next opening |
| An undeclared cell is inaccessible or poison | Guard markers or `mprotect`, and a signaling NaN |

## Options

| Question | Rejected | Chosen |
|---|---|---|
| The API | One collective call per array, with a box in two dimensions, as in the prototype | A tiling that is a product of index sets. Boxes, interleaved variables, periodic halos and meshes are then one case |
| Reads beyond the halo | Making cells of the window valid until the next synchronization, which any phase or heap call would have ended | A copy to a buffer, which also serves compact arrays and repartitioning |
| The exchange of declarations | A lock and a condition, which hang if a rank omits the call. A counted barrier, which shifts programs that use the count as their position | Two internal barriers. Their number travels as a reduction, so restarts and snapshots have it |
| Stale halos | A version per halo, which a new page beside an old one defeats: the prototype's one wrong checksum. A version per page | No version. Each opening compares the chunk's edges with a private twin, which also serves the write check |
| Dry land | Filling whole windows, which took 1,460 MB per array for the widest strip | Holes stay holes. A stored mask has the pages that were ever written, and `SEEK_DATA` finds new ones. `mincore` would miss swapped pages |
| The write check | Scanning 1/16 of the poison per commit, which lets a snapshot keep a wrong state | All poison of the written chunks. It takes 8% of the processor time of tiles that are not compact |
| Comparisons with poison | Testing `FE_INVALID` when synchronizing. It missed OpenMP threads and code after finalization, and NumPy clears the flag | A trap in every thread, which records the event and continues, so that packing can still name the cell |

## Another worker count

A tiling gets a new version of its table, and each array moves when the ranks map it. Moving at the first read instead would need no barrier, but a reader could see a neighbour's flag
before its edge. A new region name for each version would have changed `tdm_free_region` and exports, so the array moves to a temporary region and back, with three barriers in all.

## Eviction

Parts are balanced by wet cells, so at 48 GB the last column strip has 1,460 MB of bed, which it writes once and reads once. Evicting the least recently used chunks
would thrash a rank whose steps use more than its share. Instead a chunk stays for good once it has been opened four times. The flood solver commits such a strip in bands of 64 MB.

## Opening and closing

The first version called `mprotect` for each chunk. The guess was 20 ns per page; it was about 300 ns in a virtual machine, and 17% of a job's
processor time. Moving the page tables of a read-only and a writable alias with `mremap` left 2.5%, which is the regions' own
tracking. Without guard markers, a chunk with gaps still uses `mprotect`, once per row.

## Measured

The flood benchmark with 1,536 MiB, 60% wet, and 32 workers on 8 nodes of one idle 32-core machine, over loopback. Cells are the median step in
milliseconds, as the minimum, median and maximum of three alternating runs. Steps 30 to 50 are timed, and all those runs had the checksum of `halo`.
Unchanged tiles and columns are timed from step 5 to 10.

| Program | Diffs | Replay |
|---|---|---|
| Rows, unchanged | 86 / 86 / 90 | 48 / 50 / 50 |
| Tiles, unchanged | 261 / 266 / 267 | |
| Tiles, tiled | 108 / 108 / 122 | 77 / 79 / 80 |
| Tiles, compact | | 65 / 67 / 70 |
| Columns, unchanged | 810 / 928 / 1,002 | |
| Columns, tiled | 148 / 157 / 170 | 111 / 115 / 118 |
| Columns, compact | 108 / 110 / 117 | 81 / 82 / 83 |

`halo` takes 15 / 16 / 16 with tiles and 17 / 18 / 19 with columns. The goal of 1.3 times the time of rows is met with diffs by tiles and by compact
columns, and missed with replay, at 1.3 to 2.3 times. Packing is one more pass over the written cells, and 32 workers share one memory bus.

The traffic is from runs with 256 MiB, 60% wet, 60 steps, and 16 workers on 4 nodes of one loaded machine, whose step times varied by a factor of 4. Cells are
the range of two or three alternating runs. All had the same checksum.

| Program | Sent MB, diffs | Replay | Processor seconds, diffs | Replay |
|---|---|---|---|---|
| Rows, unchanged | 2,540-2,568 | 418-422 | 24-38 | 18-25 |
| Tiles, unchanged | 7,579-7,592 | 7,143-7,156 | 83-94 | 88-99 |
| Tiles, tiled | 2,705-2,709 | 526-527 | 41-46 | 42-43 |
| Columns, unchanged | 6,506-6,542 | 6,829-6,831 | 171-187 | 183-185 |
| Columns, tiled | 2,835-2,836 | 644-645 | 55-67 | 48-59 |
| Columns, compact | 2,808-2,824 | 637-642 | 30-43 | 23-37 |

## Packing and edges

On 8 real machines with 6 GB, rows took 78 ms per step, tiles 180 and compact columns 217 (one run each, before these changes). The profile below is of 4 workers with tiles and 750 MB,
on a loaded machine, in units of the flood kernel's processor time. Each row is one run, and includes the rows above it.

| Packing | Copy and search for poison | Comparison | Write check |
|---|---|---|---|
| Compare, search, copy | 0.59, and the copy | 0.41 | 0.36 |
| Copy before the search, AVX2, and prefetches | 0.70 | 0.22 | 0.16 |
| One pass with non-temporal stores; the write check without AVX2 | 0.54 | 0.18 | 0.26 |

The last row has been kept, with AVX2. Alone, packing 200 MB took 46 to 50 ms in the first way, 39 to 41 in the second, 38 to 39 in one pass, 33 to 35 with prefetches,
and 24 to 26 with non-temporal stores. The guess that the search was bound by SSE2 was wrong: it waited for memory.

A strip sent and logged both edges of four arrays, although the kernel reads three of those eight. With a tiling for each shape of halo, it sends four. With 100 MB, 8 workers and 112 steps,
the pages in diffs fell from 39,931 to 23,507 for compact columns, and from 52,803 to 35,924 for tiles. Both counts include the first steps, which send everything.

The kernel read the bed of each row's last cell in every step. That kept the whole strip of land in its window, and each checkpoint made the rank log it again.
With a strip of 1.4 GB and `--memory-limit 4G`, a list of the open boundary cells cut the step from 5.6 to 1.0 s on a loaded machine, and the node's peak from 2.9 to 2.6 GB.

The rank with that strip also spent 6.5 times the kernel's time in `memcmp`. A page of the region overlaps two of the window. Comparing both with zero filled the one that was a hole,
so the data grew by a page on each side in every step, until all land of a written chunk was resident and compared. The comparison now skips holes, and takes 1.5 times (one profile each, 1.5 GB, 5% wet).

[tile-packing.md](tile-packing.md) has the later changes.

## Not done

- Packing starts after the computation, so diffs do not travel during it. It also copies each written byte once more than rows do.
- Compact periodic dimensions, and halos on one side.
