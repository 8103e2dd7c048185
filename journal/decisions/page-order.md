# Numbering the pages of column strips by column

## Problem

At 48 GB, column strips of ordinary regions took 12 to 16 s per step. A strip has about one row in each block, so a node
handled 400,000 diffs of one or two pages per step on its one protocol thread. In a scaled model that thread needed 4.0 to 4.7
processor seconds per step. A prototype that read the row size from the environment, and sorted each 64 MiB of a region by column,
halved that. [The design](../../docs/design/page-order.md) describes the product.

## Finding the row size

| Option | Result |
|---|---|
| The read-ahead's stride, rounded to the nearest divisor of the region's size | Not built. Four rows give the stride only to a third of a page. A nearly square grid has two divisors within 16 bytes, and a region with a header has none |
| **The differences of the faults' byte addresses** | Chosen. They are exact if each page faults, so a probe has no read-ahead |
| The first proposal decides | Not built. A rank of row strips that first writes its boundary column would reorder the whole grid, and a wide strip would decide against the narrow ones |
| A majority in the existing survey, whose strips begin in different columns | Built first. Tiles that are balanced by wet cells also begin in different columns. They got an order, and a node then received 35 to 37 MB per step instead of 26 to 27 |
| **The same with disjoint columns** | Chosen. The faults at which a run enters its next page give a lower bound of its width. Tiles of 4, 6, 9, 16 and 32 ranks got no order, and columns of 4, 8 and 32 ranks did |
| Require that the ranks begin in the same rows | Not built. Threads begin anywhere in a strip |

The first detector ignored rows below 16 KiB while it searched, and therefore reported twice the size of rows of 9,000 bytes.

## What it gains by itself

The flood benchmark at 1,200 MB, with 32 workers on 8 nodes in network namespaces, and 4 cores for all of them on a machine with a load average near 100.
These are three alternating runs with compact twins, and without the node's handling of dense blocks. All had the serial checksum. Seconds
of processors and MB are those of one node per step.

| | Step, s | Protocol thread, s | All threads, s | Sent, MB | Start, s | First step, s |
|---|---|---|---|---|---|---|
| Columns | 3.25, 2.90, 2.87 | 0.63 to 0.65 | 1.55 to 1.61 | 63 | 4.2, 5.2, 4.3 | 7.6, 6.8, 6.8 |
| With the switch | 2.36, 1.96, 2.09 | 0.32 to 0.35 | 1.05 to 1.18 | 51 | 6.4, 4.7, 4.8 | 5.8, 5.7, 5.7 |
| Rows | 0.118, 0.121, 0.107 | | 0.05 to 0.06 | 0.22 | 0.84, 0.84, 0.86 | 0.54, 0.48, 0.47 |
| With the switch, which only probes | 0.116, 0.128, 0.111 | | 0.05 to 0.06 | 0.23 | 0.94, 1.19, 0.94 | 0.61, 0.61, 0.50 |

## Gathering

The prototype kept a buffer for each node block, and sent a band when the sweep had left it. One buffer with a size limit needs no
knowledge of the sweep, and bounds the memory of a rank that writes whole rows. Its stages at first counted against the memory limit with
their full size, although the same records did not count as small diffs. They now count as they would without an order.

## The pages of a probe

Fetching them when the probe ends would change valid pages in the middle of a segment, which a replay applies at its start.
They are instead invalidated by the next grant, like any page that another rank has written.

## Snapshots

Storing node pages would have needed a third format version. The parts keep view pages, and the manifest has the row size as a hint that
earlier releases ignore. A change of one node block then copies up to 64 view blocks for a running snapshot.

## Why it is off

At 48 GB it [shortened the step](../measurements/global-lock.md#ordinary-regions-with-shared-pages) from 15.1 to 6.9 s. The tester of this part, a model, found no wrong result in 149 jobs with kills, drains,
eviction, exports and resumes. Seven of those ended at their memory limit, a timeout or a refused resume. It did not try Fortran, Python, latency or the offsets of `--summary`.
With the switch on, seven test suites passed but for the two tests of its default. The restart, resume and fault suites and the findings have not run with it, and should before it becomes the default.
