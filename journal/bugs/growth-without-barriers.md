# A job with only locks grew ever more slowly

Found by a tester of long runs, a model: 8 workers grew from 127 to 163 MiB in 7 minutes. That program was not kept.

**What grows, from reading.** A barrier clears the notices and the logs of diffs. Without one, a page's diffs are kept until they count 6 KiB, with 128 bytes for each.
Pages reach that one after the other, which gives the slowing curve. Notices are kept for each distinct set of pages.

**Bug.** A log's bound, 1/16 of the limit, counted only the bytes of the diffs. The entry of a small diff is several times as large, and stays when its page is dropped.
Entries now count (`DiffLog.EntriesOfSmallDiffsCountTowardsTheBound`).

**Measured,** with 4 nodes and 8 workers that increment random words under two nested locks:

| Region | A node's anonymous memory | A worker's |
|---|---|---|
| 1 MiB, 7 minutes | 6.0 to 7.1 MiB, and 6.3 at most at the end | 1.3 to 1.4 MiB |
| 4 MiB, 7 minutes | Rose to 7.7 MiB in 40 s, and ended at 6.8 | 1.3 MiB |
| 16 MiB, 6 minutes | Rose ever more slowly from 7.1 to 12.7 MiB in 3 minutes, fell as pages were dropped, and stayed at 9.7 | Not compared |

That shape supports the reading. The first two runs preceded the fix, and none came near the log's bound. A worker's growth of 1.1 MiB in 25 minutes, in an older run, is unexplained.
