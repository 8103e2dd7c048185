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
| **A majority in the existing survey, with different columns** | Chosen. Every rank already waits for that survey |
| Require that the ranks begin in the same rows | Not built. Threads begin anywhere in a strip |

The first detector ignored rows below 16 KiB while it searched, and therefore reported twice the size of rows of 9,000 bytes.

## The pages of a probe

Fetching them when the probe ends would change valid pages in the middle of a segment, which a replay applies at its start.
They are instead invalidated by the next grant, like any page that another rank has written.

## Snapshots

Storing node pages would have needed a third format version. The parts keep view pages, and the manifest has the row size as a hint that
earlier releases ignore. A change of one node block then copies up to 64 view blocks for a running snapshot.
