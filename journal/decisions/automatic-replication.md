# Choosing replication by replay automatically

## Problem

Replay is faster than diffs for row strips, but users had to select it, and it could end jobs that diffs would have saved. It also
ran two replays of a failed rank, and kept outdated pages on the backups.

## Decision

The first plan was to switch the existing mode on for plain programs. That mode changes the worker: a stricter filter, a trap for
`RDTSC`, more checkpoints, and audits. Each of these is a way to differ from diffs. They exist only because a *second* replay, without
files, had to compute the pages.

So the replay that restarts a rank now returns its pages, and `auto` leaves the worker as it is with diffs. A job in which no rank is restartable
or returns errors ends when that replay fails. Its pages are therefore needed only when the replay has produced and verified them.

The policy counts pages instead of timing steps, because steps on shared machines vary more than the modes differ. Its two constants,
64 pages per barrier and 4 diffs for a page that the node encodes, are estimates. [features-cost.md](../measurements/features-cost.md) has its step time, from before the final commit sent the pages.

It became the default once an independent test had found no job that ends under it and that diffs would save.

## Differences from diffs

| Difference of the earlier mode | State under `auto` |
|---|---|
| A restartable rank, or one that handles errors, outlives a failed replay and needs its pages | Such a job sends diffs, unless it [allows replay](#the-bindings-and-the-flood-solver). A pass over the tree finds one such rank |
| The stricter filter, the trap of `RDTSC`, the scan for `RDRAND`, extra checkpoints, and a different choice of commit checkpoints | Absent |
| The replay without files can fail where the rank's own succeeds | The rank's own replay returns the pages |
| The shard's copy waited for the replay, so a second crash during it lost the shard | The copy runs at once, with the checkpoint |
| A hung disk on the first of two backups ended the job | The rank moves to the other backup |
| Sending all pages at once needs memory | The node omits diffs only while it has that memory |
| Other ranks stand still during the replay, instead of until their next barrier | Remains. The replay waits for no other rank before it has returned the pages; see below |
| A failed replay ends the job at once, instead of at the next barrier | Remains; the status is 1 in both modes |
| A rank that has exited has no replay of its own | Its final commit sends the pages; see below |

## The pages of an exited rank

A program may read shared memory after `tdm_finalize_worker`. If the owner has exited by then and its node fails, diffs need no replay at all.

| Option | Verdict |
|---|---|
| Fill such pages with zeros | That read would be silently wrong |
| End the job only if a rebuild fails and a worker fetches a page | `--replication replay` does that. An independent test lost a job with a signal handler that opens a file |
| Also send the pages 0.3 s after the exit | The first choice. It narrowed the window and left it open |
| Record the exit only once the pages are sent or all workers have exited | Free, but a crash in between replays a process that has already ended. That loses an unreplayable program even if nobody reads |
| Hold the process inside `exit` until then | The same risk under another name, and it needs a trap for every way to exit |
| Send the pages in the final commit | The second choice. Every crash hits a rank at a point of its program at which diffs need the same replay. It cost each job one transfer of its unsent pages: 3.5 s on 64 machines |
| Hold the process after its last exit handler, **and** record no exit with unsent pages | **Chosen.** See below |

The two rejected halves cover each other. The hold keeps the rank at a point at which diffs need its replay too, until its pages are sent or every
rank has reached that point. It needs no trap for each way to exit, because the missing record makes every other way safe: the rank is then replayed.
What remains is a crash between the end of a process and the end of the job. It replays a rank that diffs would have left alone, which loses only a program
that cannot be replayed. That time is the teardown of the slowest process, or the transfer after an `execve` or a raw `exit_group`. Before, the same program
was exposed for the whole transfer, inside its final commit.

A wrapper would run again after such a crash, and another thread would run on after the static destructors. Those ranks still send their pages in the final commit.
[first-writes.md](first-writes.md#the-start-and-the-end-under-replay) has the gain.

## A replay that waits

"Standing still costs time only" was wrong. An independent test found a deadlock: the failed rank had held a `flock`, another rank took it and stood still, and the
replay waited for that lock before it returned the pages. Sending diffs while a file lock is held would exclude every program with an open HDF5 file.
So the replay postpones a contended lock until it has returned the pages.

## Watchdogs

`alarm` in each step took a commit checkpoint each time, and so selected diffs. The log now records the calls that postpone or cancel an alarm, with their time, from which the end of a
replay restores the deadline. `getrlimit` had been logged all along, because the C library calls `prlimit64`.

The first version did that for every alarm of at least 1 s, which was a regression in all modes. The commit checkpoints had left nothing to replay; without them a replay of 12 s
expired the other ranks' alarms of 8 s. An independent test found it. An alarm must now last 60 s and four times `--max-replay-time`.

## The bindings and the flood solver

C++, Fortran and Python pass `TDM_RETURN_ERRORS` in order to receive errors at all, and the flood solver is restartable. So only plain C programs got replay; that Fortran did not was
not even documented. A handler of `TDM_ERROR_WORKER_LOST` may read the lost rank's commits, and with unsent pages that needs the replay that has just failed.

| Option | Verdict |
|---|---|
| Keep diffs | The first choice. It costs every ordinary program the whole gain |
| Detect a handler: an `except` clause, a use of `get_status()`, or a barrier with `status` | `except Error` and `catch (...)` hide it, and the first barrier with `status` may be the one that reports the loss |
| Deliver the error, and end the job at the next fetch | A handler that saves results fetches at once |
| Use replay for every job, because a lost rank or a second start exits with 1 anyway | It takes the unverified result from a program that has asked for it |
| A flag, `TDM_ALLOW_REPLAY`, which the bindings pass unless the program has passed one of the other two | **Chosen**, with an upgrade step |

The flag changes no exit status. The handler still runs if the rank was unprotected, or if its replay fails and the rebuild without files succeeds. It no longer runs if
both diverge, which is a declared incompatibility. A C++ or Fortran program that is not rebuilt keeps diffs.

One five-point stencil in four languages gave the same value, with default settings, 4 nodes and 16 workers on an idle 32-core AMD EPYC virtual machine. Python used NumPy on bands of 32,768 cells.
Each cell has the minimum / median / maximum of three alternating runs, before [deferred copies](../../docs/design/deferred-copies.md). The earlier rule was not timed in this series.

| Language | 256 x 256, ms per step | Launch to exit, 2,000 steps, s | 8,192 x 8,192, ms per step | Launch to exit, 60 steps, s |
|---|---|---|---|---|
| C | 1.32 / 1.35 / 1.41 | 2.99 / 3.01 / 3.11 | 39.7 / 40.9 / 42.1 | 4.69 / 4.95 / 4.99 |
| C++ | 1.27 / 1.39 / 1.40 | 2.83 / 3.07 / 3.08 | 41.6 / 41.9 / 45.1 | 4.79 / 4.84 / 5.07 |
| Fortran | 1.31 / 1.37 / 1.39 | 2.93 / 3.06 / 3.06 | 42.2 / 43.3 / 43.9 | 4.85 / 5.02 / 5.04 |
| Python | 1.38 / 1.40 / 1.47 | 3.74 / 3.82 / 3.98 | 78.5 / 80.6 / 82.5 | 7.83 / 7.87 / 7.95 |

NumPy makes a pass for each operator, and the stencil was not timed without Tidemark, so Python's large step is not attributed.

## Not built

A shorter pause of checkpoints, and zero pages for the final read; see [first-writes.md](first-writes.md#what-remains).
