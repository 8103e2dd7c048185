# A checkpoint in place of the log of shared pages

**Problem.** At 48 GB a step of `columns` took 20 s, although its diffs explained only 7 s of link time. Five local
nodes with the same row length, 512-byte strips and 1/16 of the rows showed why: a node sent 114 MB per step, of which
80 MB were input log. A page has eight writers, and each worker logged the changes of the seven others, so the log was
seven times the strip: 1.3 GB per machine and step at full size. The estimate had been a quarter of the strip, from a
run whose strips were wider than a page.

## Options

| Option | Log per machine and step | Verdict |
|---|---|---|
| Delta records in the log | About 0.8 GB | 10 s of link time |
| One log for a machine's four workers, with deltas | About 0.26 GB | 3 s, and a replay would depend on the other ranks' logs |
| Log only the bytes that were read | 3 MB | Reads within a page are invisible |
| Log versions, and keep each home's diffs on its disk | None | A replay would need the history of every home, across their failures and moves |
| Give up the protection of such ranks | None | Loses the job with a machine |
| **Checkpoint the private memory in the commit** | Four images | Chosen |

All but the last are estimates.

## Why it is correct

A replay uses page records only to reach the rank's last commit. After that commit the program runs live, and a
race-free program reads the same values again, because its locks are reserved. So an interval needs no page records if
its commit is atomic with a checkpoint that follows the computation:

- The worker takes the checkpoint inside the commit, which waits until every replica has stored it. The commit entry
  selects it. Before that entry the old checkpoint is valid, and after it the new one, so no window is unprotected.
- The checkpoint has no shared pages. The worker revokes all access, and logs a page whole before it becomes readable
  again. A critical section thus logs its few pages, and the next bulk interval stops logging after one image's size.
- Unsent pages precede that commit in the log, because no replay could rebuild them any more.
- A joining replica gets both checkpoints, because the commit may wait for the end of its copy.

## The policy

The first commit checkpoint requires logged changes of the image's size. Rows never reach that, and tiles, with about
20 MB per rank, do. The factor was 3 until checkpoints travelled as deltas. The size is measured at that moment: the last checkpoint may precede all of the program's
allocations. Returning to the log costs a copy of the view, so the policy returns only when its checkpoints have wasted
that much, as in ski rental.

The checkpoint's pause was part of its cost at first. That made the decision depend on the machine's load, and was removed.

## Deltas

At full size an image has 22 MB, of which 9 are libraries and most of the rest is the library's heap. Four of them would
take 1.1 s of a link, after the diffs and inside the commit. A part now travels as ranges of the selected checkpoint, which
every replica has (`file_delta.h`): 16 MB per machine and step instead of 88, on six machines. The search costs 0.1 s of the
disk thread. It compares bytes and trusts no hash.

## Results

[Column strips](small-diffs.md#results) send 395 instead of about 1,800 MB per step. Tiles of 48 GB on six machines, one run of
20 steps each: 185 MB and 1.3 to 1.6 s per step with the log, and 101 MB and 0.7 to 1.3 s with commit checkpoints. The second build
also had other changes for shared pages. Both jobs took 46 s from launch to exit, because the faster one spent 9 s more outside its
steps. It directly followed a job of 12 GB per machine, but the cause was not examined.

## Verification

The simulator's workers take commit checkpoints in 10% or 60% of their commits in half of the seeds, and its replays fail
if they pass an unlogged commit. A build that ended the page records at every seventh decision passed 60 tests: the crash
suite with automatic restart, the restart jobs, and the random race-free programs.

## What failed

The first images had 30 MB instead of 9. The library's heap is part of them, and it kept a table of page hashes with 520
bytes for each written block, and the buffer of the largest grant. The table is now one sum in each block's state.
