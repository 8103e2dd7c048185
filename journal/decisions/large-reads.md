# Bounded input logs for large reads

## Problem

Rank 0 reads the whole grid of 48 GB between two barriers whenever it writes a result, and again after `tdm_finalize_worker`. It may also read an
input file of that size. The log had every byte, so each replica's disk got 4 GiB, and the node then removed the protection. File contents ended it
at 256 MiB without an output. A replay also kept all logged file contents in private memory, twice at first.

## Shared memory

A replay uses page records only to reach a commit. After the last one the process is live, and fetches the pages again. They are unchanged in a
program without races, because the barrier waits for the rank and its locks stay reserved. The checksums of its outputs verify that.

| Option | Verdict |
|---|---|
| Raise the limit | The grid goes to the backup's disk, at 130 MB/s: six minutes for each scan |
| Checkpoints inside the interval | A scan runs in page faults, where none is possible. They would free the log, but still send it |
| Log hashes of the pages, and fetch them again in the replay | After the commit, other ranks have overwritten them |
| End the page records at a fixed size, and take a commit checkpoint, as for column strips | A commit checkpoint has no pages, so the next interval logs the rank's working set again. One above that size would never be logged, and would send diffs for good. The policy would also stay active for a whole view of cached pages: about 40 steps at the users' size (computed) |
| The same, but count only pages that the interval *fetches* from other homes, and leave the policy inactive | **Chosen** |

The bound is 256 MiB, or the cost of the commit checkpoint if that is more. It is above the users' strip of 190 MB, and takes 2 s on their links. Pages
that are still in the view do not count, so a constant grid that fits into a worker's share of the memory is logged by its second scan. The share bounds that,
as it bounds a regular checkpoint. A rank that has committed on another thread may be refused the checkpoint, so its bound is the earlier 4 GiB.

The node's limit of 4 GiB is deleted, because a working set or a private memory above it is legitimate. The worker's limit of 16 GiB remains,
plus its memory limit. An output adds 40 to 80 bytes to the log, so that takes 200 million writes in one interval.

## Files

| Option | Verdict |
|---|---|
| Send the full buffer to the backup, and log everything | Unbounded |
| Checkpoints inside the interval | A rank that reads its input into the grid has uncommitted writes of the same size |
| Log a hash of each read, and read the file again in the replay | **Chosen**, beyond the sizes at which the rank used to become unprotected. It is an event, so no replay needs the file after the next commit |
| The same from a smaller size, such as 64 MiB | It would send less, but a rank that reads and then removes such a file would lose what it has today |

So a rank that prints progress lines still logs the first 4 GiB of an interval's input. A replay fails, with the file's name, if the hashed bytes have changed.

The records of a replay are copied into an unnamed file of the checkpoint directory if they exceed a sixteenth of the worker's share. Using the input
log in place would need no copy, but a record spans several of its parts, and the reader removes discarded records.

## Measurements

`tests/findings/support/grid_scans.c`, on four shared cores, one run each:

| Job | Before | After |
|---|---|---|
| 640 MiB, 16 ranks: the largest log after a scan | 599 MiB | 256 MiB |
| 2,400 MiB, 24 ranks on 12 nodes, four scans, node 0 killed inside the second: the largest log | Not run | 747 MB, with the beginnings of both processes' scans. Exact, also with a tiled array |
| The private memory of a successor after 192 MiB of logged reads | 201 MiB | 9 MiB |

## Cost

A scan of more than 256 MiB now ends with a commit checkpoint, which sends the rank's unsent pages. An interval that reads more than 256 MiB of files sends those
256 MiB to its backups; it used to drop them with its protection.

## What remains

No fix was built for either.

- **Full input logs delay a recovery,** because commits wait until the new backup has each rank's checkpoint and log. A lower bound than 1 GiB would make all ranks
  take checkpoints more often, since they pause at one barrier. A fresh checkpoint instead of a long log would need workers to take part in the copy, which a rank that replays cannot.
- **A replay maps a newly written library from a memory file.** Its logged contents are no longer in memory a second time. The checkpoint directory may be mounted with `noexec`, so it cannot simply hold the mapping.
