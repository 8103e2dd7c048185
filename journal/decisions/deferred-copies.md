# Deferred copies

**State: the default,** since commit `9dcd1f10`. [The design](../../docs/design/deferred-copies.md) has the rules.

## Problem

With 8 nodes, 32 workers and 3 GB on one idle machine, a step took 85 ms by default, 37 ms with [exclusive pages](exclusive-pages.md), and 29 ms for `halo`.
In a profile, the program's kernel had 21% of the samples, the copy into the primary 20%, the hashes 14% and `mprotect` 2%.

The step is bound by memory traffic. Counted in arrays, with 60% of the cells wet (*computed*):

| Pass | Before | Now |
|---|---|---|
| The kernel: 5 reads, 3 reads for ownership and 4 writes, of the wet cells | 7.2 | 7.2 |
| Hashes | 4 | 1.3, to check that the dry pages are still zero |
| The copy | 8 to 12 | 2.7: its read replaces the kernel's, and its stores bypass the cache |
| Sum / the kernel's | 2.7 to 3.2 | 1.6 |

## Can exclusive pages be the default?

No. [The argument](exclusive-pages.md#why-it-cannot-be-the-default) withstood these attempts:

| Idea | Why it fails |
|---|---|
| Detect cycles of waits exactly | That avoids needless restarts, but true cycles are ordinary: after a change of phase, all ranks read each other's pages |
| Grant only pages that cannot be in a cycle | Nothing predicts a program's next access |
| Grant only after an audit | An audit samples a few commits. A restart of a healthy rank also has every limit of restarts, such as those of files |
| Serve a racing reader older bytes, which P3 allows | Without a twin, nothing tells which bytes the owner has changed. The others must be current (P2) |
| Let the reader continue with the present bytes, and verify them at the owner's commit | The owner may need the reader's lock, and then writes again |
| Treat the owner's wait as a commit | Race-free programs could not tell, but it changes I1 and I2 |

If a program is not deterministic and has overwritten a byte, only a copy has the old one. So the task became to make that copy cheap.

## Options

A model with real faults and `mprotect` ran the kernel's access pattern in 32 processes on an idle AMD EPYC machine, before any product code was written.
Each entry has the median step of three runs, in ms. The host was busy during the first.

| Variant | Step |
|---|---|
| No tracking, with huge pages; and without | 32, 34, 33; 31, 34, 32 |
| As before: hash, then copy, after the computation | 135, 103, 98 |
| With non-temporal stores | 148, 86, 88 |
| Without the pages that are still zero | 131, 94, 96 |
| Both | 102, 94, 87 |
| Before-images of 2 MiB, hashes at the commit | 105, 72, 76 |
| Before-images of 2 MiB, hashes two spans later | 73, 75, 85 |
| The same with 1 MiB and a lag of 64 KiB | 71, 67, 80 |
| With 512 KiB | 87, 61, 67 |
| **With 256 KiB** | 57, 60, 58 on huge pages that the spans split; 104, 60, 63 on small ones |
| With 128 KiB | 65, 59, 55 |
| With 256 KiB and `memcpy` | 71, 80, 73 |

- Huge pages do not matter, but the cache does. That reverses the earlier choice of 32 MiB spans.
- One fused pass after the commit was not built. The hash must be in the commit's record, and the replica may change only after the acknowledgement.
- Lists of pages were not replaced by ranges. A commit has one entry per block, and the protocol thread's time was in queueing the copies.
- On one Xeon core, the copy of a page runs at 4.4 GB/s with `memcpy`, 6.0 with SSE's non-temporal stores, 7.4 with AVX's, and 9.9 with a prefetch of the next page.

## Each change alone

The job of the first paragraph, 50 steps, with temporary switches in one binary. Three alternating runs, with equal checksums. The host was busy during the first two.

| Variant | Median step, ms |
|---|---|
| Before | 86.4, 97.2, 84.1 |
| Pages that are still zero are not omitted | 78.8, 93.3, 79.8 |
| **And deferred copies, with spans of 256 KiB** | 68.2, 75.9, 65.1 |
| And a prefetch while hashing; dropped | 75.0, 74.5, 64.2 |
| That with spans of 512 KiB; and of 1 MiB | 76.9, 75.8, 70.4; 76.4, 83.0, 73.7 |
| `--exclusive-pages` | 39.8, 44.2, 37.3 |

Commit `1a1b34a0`, with other work merged, on a quiet host. A large finite `ulimit -f` turns deferral off in the same binary. `halo` was not run again.

| Job | Median step without deferral, ms | With it |
|---|---|---|
| The same job; with `--exclusive-pages` it took 34.9, 34.1 and 34.2 | 74.2, 71.2, 67.1 | 59.9, 55.5, 54.0 |
| `--scheme staged` | 186, 184, 191 | 161, 164, 171 |
| `--tiled --layout tiles` | 90.6, 88.1, 95.9 | 89.6, 91.3, 87.5 |
| 2 nodes, 4 workers and 752 MB on the 32 cores | 34.1, 33.5, 34.0 | **40.8, 37.5, 38.2** |

With 2 nodes, 4 workers and 1.5 GB, the job's memory files and anonymous memory are 1.36 times the grid in the steady state and 1.40 at the peak, against 1.76 and 1.82 without
deferral (one run each). `staged` has 1.73, of which 0.4 is anonymous.

## What it costs

A machine with idle cores used to hide the copy, so its step is now 12% longer, as the last row shows. Deferral stays on there, for its memory.

A snapshot, or a new backup, makes the protocol thread allocate and copy all deferred pages. With 376 MB per node on a loaded machine, the longest step of a job with
snapshots took 0.44 s instead of 0.26 s (one run each). Background threads could do that ahead of the reader; that is not built.

## What went wrong

**The first version showed uncommitted bytes, and could commit them.** The node recognizes the before-images of an acknowledged commit by the record's removal count. A block's first
deferred commit has no images, so the count stayed, and the next interval's images passed for outdated ones. A worker that was killed in exactly that interval
gave a wrong result with status 0. Reading the code again found it five minutes after it had been merged, and an independent fault test at the same time. The unit test had imitated the
worker, and increased the count at every commit. It now uses the worker's class, with random intervals. The simulator does not model the record.

## What stands in the way

The goal of 1.25 times `halo` is missed: the traffic alone gives 1.6. With rows as long as those of the 48 GB grid, a worker's samples are:

| Kernel | Before-images | `mprotect` | Hashes | Zero pages |
|---|---|---|---|---|
| 30% | 12% | 11% | 10% | 3% |

- Guard markers on the dry pages would save the last column and about 40% of `mprotect`'s work, and their memory. That is about 8% of the step (*computed*).
- The hashes run at 8 GB/s, against 21 from the first-level cache, so a block has left the second level by then.
- A worker whose threads write concurrently, also in a deterministic OpenMP region, keeps the earlier passes. Deferral would be exact there too. But its work runs under the worker's mutex
  and is more than half of a step, so four threads would take about twice as long as four ranks (*computed*). Faults would have to claim a block and then copy and hash it outside the mutex, as the stagers do.
