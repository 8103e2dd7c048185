# Write tracking

## Problem

One fault per 4 KiB page costs 350 ms for a 188 MiB strip that takes 8 ms to write. A small critical
section must still cost the same whatever the size of the strip, and a column strip has more isolated
runs than `vm.max_map_count` allows mappings.

## Design

- A write fault opens the faulting page, the window of its sequential stream (tripling up to 2 MiB,
  ascending or descending, 64 interleaved streams), and the pages that were written together the last
  time that the block was written. Only valid pages are opened. Until an interval has opened 32 pages,
  a prediction covers one block; afterwards, one span.
- A span is a 2 MiB extent. On a slow link or with a slow kernel it is a 32nd of the previous bulk
  interval, and at least one 256 KiB block.
- In an extent with three or more runs, windows and spans grow by the ratio of its size to its resident
  pages, up to 16 extents, and a stream may skip the holes between rows.
- A fault in a new span protects the three spans behind it and hands them to background threads. They
  encode a block outside the mutex, and stage what was not written again meanwhile. A block that is
  written after it was streamed is next streamed one fault later, and then exempt for 4, 16, 64 and 128
  intervals.
- A return to an extent that was just streamed used to reopen all of it, [without a gain](../measurements/heuristics.md).
- A page that equals its twin when it is compared is clean again. Speculatively opened pages therefore
  cause no message, and need no private twin when a grant invalidates them.
- Protection is a cache of the page table: any page may have fewer rights than it could have, and a
  fault restores them without a fetch. The mapping budget, `ENOMEM` from `mprotect` and bulk
  invalidation all use this one rule.

## Measurements

All were taken on a 32-core virtual machine with Linux 7.3 at a load average of 35 to 140, so counts
are more reliable than times.

One store to each of 48,128 pages, one worker, CPU time of the writing thread in steady state (median
of 7 passes; three runs):

| Version | Dense pages | Every fourth page |
|---|---|---|
| Spans and prediction | 5.3, 6.2, 6.6 ms | 419, 446, 476 ms |
| With guard markers and repeated collapsing | 5.7, 5.9, 5.9 ms | 23, 25, 35 ms |

`tidemark-bench --size 256MiB`, 4 nodes and 4 workers, per worker and steady step:

| Layout | Version | Faults | `mprotect` calls |
|---|---|---|---|
| rows | final | 24 to 32 | about 55 |
| columns | guard markers on absent pages | about 75 | about 5,100 |
| columns | also on probed pages; whole-block invalidation | about 80 | 250 to 2,400 |
| tiles | guard markers on absent pages | 39 | about 3,800 |
| tiles | also on probed pages; whole-block invalidation | 40 | about 100 |

Guard markers alone took the columns' median step from 419, 451 and 526 ms to 301, 332 and 354 ms,
and the time inside the kernel function, which includes faults, from 142-219 ms to 62-71 ms. The diff
codec was still scalar then.

## Options

- **Guard markers** (`MADV_GUARD_INSTALL` on files, Linux 6.15). In the column layout, `mprotect` was
  more than half of the worker's CPU time: two calls per run and step. A marker makes a hole fault
  whatever its mapping allows, so the holes join the mapping of their neighbours and one call covers an
  extent. They also keep such strips out of the mapping budget. Older kernels [trap the holes](#holes-without-guard-markers).
- **Huge pages** (`MADV_COLLAPSE`, Linux 6.1) work on a memory file even if `shmem_enabled` is `never`.
  The dense strip above is mapped entirely by huge pages. Protecting part of an extent splits its
  mapping, so an extent is collapsed again, with exponential back-off, when all of it is writable. That
  was expected to help row strips, but the difference was within the noise: with 8 MiB per array and
  worker, half of the extents contain an edge.
- **Mapping budget.** A FIFO of runs was not built: a sweep that exceeds the budget misses on every run
  under any replacement order. Revoking all fragmented blocks at once needs no queue and few calls.
- **Whole-block invalidation.** A lock grant invalidates the shared pages of a column strip, and the
  barrier refreshes them, at two calls per run. With more than two runs in a block, the whole block is
  revoked instead.

- **Bulk revocation.** At the users' size a block has only one or two runs, so that rule no longer
  applied. A grant that names more than 16 blocks now revokes whole fragmented extents. The barrier
  copies straight into revoked pages, without the intermediate buffer that a visible page needs, and
  leaves them revoked; one fault restores 16 MiB. On the strips of
  [worker-read-ahead](worker-read-ahead.md#strided-access), a worker's `mprotect` calls fell from 41,482
  to 13,796 per run and its CPU time from 80 to 54 ms per step; on the tiles, from 12,115 to 6,415 and
  from 36 to 21 ms. These are single runs at a load average of 60 to 80, and the node changed between
  them. Of the remaining CPU time, the kernel's walks over page tables take 17%, comparing 12%,
  refreshing 9% and twins 7%. The node uses 2.4 times as much as its workers, so cheaper twins were not
  pursued.

## Holes without guard markers

Without guard markers each run of a strip is a mapping, and a step exceeds the mapping budget many
times. A probe opened, wrote and protected 13,700 single pages at a stride of 53.5 pages. CPU time in µs
per run, three alternating runs:

| Holes fault through | Once | Each step |
|---|---|---|
| Guard markers | 3.7, 3.7, 3.1 | 0.82, 0.98, 0.62 |
| `userfaultfd`, missing mode with `SIGBUS` | 0 | 0.56, 0.74, 0.51 |
| Mappings, in a window of 10 runs | 0 | 8.7, 8.0, 7.2 |
| Mappings, in a window of 300 runs | 0 | 10.5, 8.3, 7.9 |

Splitting and merging is the cost, whatever the number of mappings, so windows were not built. A
fragmented extent is registered with a `userfaultfd` instead.

The first version used the missing mode alone, so a hole of the memory file raised `SIGBUS`. A page that
wrongly had memory then read as zeros. Four rules kept the holes (`SEEK_DATA` before guarding, revoking
an extent before a fill, no huge pages, memory for valid zero pages), and they gave wrong results three
times: `SEEK_DATA` took the last page of the file for a hole, `mlockall` filled the holes through the
alias, and reclaim turned a clean zero page into a hole that faulted for ever. The file's allocation is
the kernel's state, so no such list of rules can be complete.

The trap now also uses the minor mode (Linux 5.14), in which the kernel creates no page table entry by
itself. A guard is an absent entry, as with markers, and the library creates the entries of readable
pages with `UFFDIO_CONTINUE`. Allocation cannot open a page, and reclaim costs one `SIGBUS` per block.
Only one rule remains: the application's view has `MADV_NOHUGEPAGE`, so that it is not collapsed.

Removing the trap was the alternative. A worker's CPU time per step in ms, for 10,000 runs of one page at
a stride of 53.5 pages, 2 nodes, three alternating runs:

| Guard markers | Missing mode | Missing and minor modes | No trap |
|---|---|---|---|
| 49, 54, 49 | 52, 46, 39 | 52, 52, 41 | 109, 97, 105 |

The trap stays, because it halves the time on Linux 5.14 to 6.14, and the minor mode needs less code than
the rules did. It was tested only on Linux 7.3, with a seccomp filter that refuses guard markers.

Guard markers remain the first choice, because they need no second signal.

With the first version, the strips with 2,500 rows, 2 workers on 2 nodes, at a load average of 80. The three variants ran at the
same time, three times; a seccomp filter imitated Linux 4.18:

| | Worker's CPU time per step, ms | Whole run, s | `mprotect` calls |
|---|---|---|---|
| Guard markers | 70, 90, 91 | 13.1, 9.6, 8.1 | 7,500 |
| Linux 4.18, trapped holes | 76, 86, 89 | 13.5, 8.8, 8.3 | 13,700 |
| Linux 4.18, mappings | 320, 343, 301 | 18.4, 14.5, 14.5 | 759,000 |

The last row remains for processes that may not call `userfaultfd`: under a container's seccomp
profile, and before Linux 5.14.

## Span size and the unsent tail

With 2 MiB per array and worker, spans of one extent streamed almost nothing before the computation
ended. Median step in ms of three alternating runs of `tidemark-bench`, with 4 nodes on 8 otherwise idle
cores of a busy machine:

| Case | Extents | Adaptive spans | `halo` |
|---|---|---|---|
| `gigabit`, 64 MiB, work factor 71 | 70.2, 66.3, 73.4 | 54.1, 53.1, 57.4 | 41.4, 46.1, 45.6 |
| `gigabit`, 64 MiB | 29.9, 28.7, 28.2 | 26.6, 26.9, 26.7 | |
| `loopback`, 256 MiB | 36.9, 39.3, 36.2 | 36.7, 35.7, 37.8 | |
| `loopback`, 64 MiB, tiles | 34.2, 35.1, 34.1 | 33.8, 36.0, 35.5 | |

- With work factor 71, a worker now has its first lock 1 to 3 ms after its computation ends. The rest of
  the gap to `halo` is two acquires of about 1.1 ms, three commits and the barrier, in sequence.
- Small spans end 16 pages after a block boundary, because that kernel rewrites its latest row.
- Small spans everywhere cost `loopback` about 5% (42.0, 39.0, 41.7 against 39.5, 40.5, 39.2), mostly in
  `mprotect` on split huge pages. Hence the condition on the link and the kernel.
- Protecting streamed blocks in the faulting thread instead of the background thread: 32.9, 30.9, 33.4
  against 34.6, 33.2, 35.1 on `loopback`. `SCHED_BATCH` for the background threads was within the noise.
- The compute phase takes 16 ms on `loopback` against 6 ms in `halo`. With extents, the computing thread
  uses only 6 to 9 ms of CPU time in it, with 25 to 30 signals and no minor fault. It is descheduled for the
  rest, while encoding, sending and applying run on the same cores. Small spans add 2 to 3 ms of CPU time
  per 32 MiB.

## `mprotect` against `userfaultfd`

`tracking_benchmark` (`bench/tracking`) writes one byte per selected page of 128 MiB of a worker's memory
file, collects the written pages, protects them again and compares them with their twins. It uses fixed
spans without prediction, or asynchronous write protection with `PAGEMAP_SCAN`. Median of three runs, ms:

| Tracking | Pages | Dense | 2 of 8 pages | Random 1/16 | Random 1/256 | One page |
|---|---|---|---|---|---|---|
| `userfaultfd` | huge | 13 | 13 | 12 | 15 | 0.083 |
| `userfaultfd` | small | 51 | 16 | 4.6 | 0.42 | 0.050 |
| `mprotect`, 4 KiB | huge | 272 | 108 | 36 | 2.2 | 0.017 |
| `mprotect`, 64 KiB | huge | 38 | 36 | 30 | 3.2 | 0.028 |
| `mprotect`, 256 KiB | huge | 28 | 20 | 26 | 5.7 | 0.023 |
| `mprotect`, 2 MiB | huge | 17 | 18 | 17 | 13 | 0.15 |
| `mprotect`, 4 KiB | small | 224 | 104 | 30 | 2.0 | 0.014 |
| `mprotect`, 64 KiB | small | 40 | 41 | 29 | 3.0 | 0.016 |
| `mprotect`, 256 KiB | small | 28 | 28 | 28 | 6.6 | 0.024 |
| `mprotect`, 2 MiB | small | 27 | 27 | 29 | 26 | 0.24 |

Dense and strided writes are best served by large spans, and very sparse ones by single pages, which is
what the growing windows choose. On huge pages `userfaultfd` behaves like 2 MiB spans, and their ranges
overlap (dense: 11 to 18 against 10 to 18). On small pages it is 5 to 6 times faster for random writes and
twice as slow for dense ones. It was not adopted:

- It reports a write after the fact, so every page without a pinned or zero twin would need one in
  advance, and nothing would signal that a span is finished.
- Each release scans every writable page, so its cost grows with the strip.
- Its gain on random writes is about 13 µs per page, beside a fetch of 100 µs or more for most of them.

## Random writes and transposes

In profiles of whole runs at 256 MiB on 8 nodes, the workers of `transpose` spend 13% of all CPU time in
the library and the kernel, and the nodes about 70%. The workers of `sparse` spend 46%, mostly in the kernel
for 4,096 write faults per step; refreshing pages is 5%. Neither was improved: even free write tracking
would only halve `sparse`.

## Wrong guesses

- Back-off was first recorded only for the faulting block. The other blocks of a reopened span kept
  streaming, and a two-pass kernel compared 1.7 times its pages.
- Blocking signals only while the mutex is held is not enough. The fault handler allocates, so a signal
  handler that faults must not interrupt the library's own `malloc`. Signals are now delivered only
  inside the `ppoll` that awaits a grant.
