# Checkpoints and inputs on the backups

A rank can continue on another machine only if that machine has its checkpoint and every input since. At
the users' size a node has 4 ranks with checkpoints of 200 MB each, and backs up 4 more, on a link of
80 MB/s. One round of checkpoints occupies the link for 10 s, in which commits must go on.

## Two paths

| Data | Path | Why |
|---|---|---|
| Inputs | Entries of the shard's log | They precede the commit in the same message, so they cost no round trip, and log synchronization covers them |
| Checkpoints | Parts of 256 KiB beside the log, two in flight per node | A log is acknowledged in order. A prototype that sent checkpoints through it stalled commits for 4 s |

Two entries enclose a transfer. The first starts the new input log and names the replicas that see it. The
second selects the checkpoint. Every replica thus derives the same answer to "who can replay this rank?",
and the failure entry of the next epoch only looks it up.

Measured with 2 nodes of 4 ranks on one machine, 200 MB of random heap per rank, a barrier every 10 ms, and
loopback limited to 160 MB/s for both directions together. This is one run on a machine with a load of 65
on 32 cores, so only the differences within it mean much.

| Barrier time of rank 0, 300 steps each | Median | 99th percentile | Maximum |
|---|---|---|---|
| No transfer | 4.1 to 4.7 ms | 12 to 14 ms | 18 to 24 ms |
| While 8 checkpoints travel | 8.5 to 9.2 ms | 26 ms | 34 ms |
| The step that takes them | | | 120 and 203 ms |

The 1.6 GB arrived in about 14 s, against 10 s at the link's rate. A node used at most 2.6 GB of disk, of the
3.2 GB that two generations of 8 checkpoints allow. Other window sizes were not measured. The inputs added 2%
to the job's messages (20,920 against 20,487 over 600 barriers), which includes the first checkpoints.

## Decisions

- **The interval counts compute time.** A replay repeats no waits. With wall time, a job that is limited by its
  link would spend 10 s of every 45 s on checkpoints although its replay takes a second or two.
- **The first commit waits for the first checkpoint.** Otherwise every job would begin with a window in which a
  failure loses a rank. Before its first commit or output, a rank can simply start again in `main`.
- **A newer checkpoint does not replace one in transit.** With an interval shorter than the transfer, none
  would ever arrive.
- **A new backup gets a fresh checkpoint,** not the old one with its log of up to 1 GiB. The cost is that a rank
  stays unprotected until its next synchronization, which is long if it waits for another rank's replay.
- **Files have no names** (`O_TMPFILE`), so no cleanup can be missed. The worker passes its file over the
  channel's socket, and nothing is copied on its own node. Nothing is synced: the files are useless once the
  node has lost its memory.
- **Inputs go into two logs during a transfer.** The alternative, segments that a replay concatenates, delays
  every restart to save a few seconds of double writes.
- **A disk that is too slow ends the protection** after 250 ms of back-pressure. Blocking the protocol's thread
  for longer would get the node evicted, which is the failure that the rank is then unprotected against.

## Moves

The planner used to change a primary in one swap if the target already had the shard. With checkpoints that is
a self-inflicted failure onto a node that may be unable to replay. An epoch now names the moving ranks first.

One round of answers is not enough, because a rank can lose its protection between its answer and the swap.
Forbidding that from the answer on deadlocks: the blocked rank keeps another from reaching its checkpoint. So
the first round waits for the checkpoints, and only the second, which needs no worker, forbids.

A `TDM_RESTARTABLE` program that allows no checkpoint at all still moves by starting again in `main`. Otherwise it
would never use a spare, and a slow node could never withdraw.

## Standard output

Suppressing the logged writes in a replay loses the bytes that died in the node's pipe. Instead the replay
writes everything again, and the launcher drops what it has by offset. The node measures the offsets in the
pipe, because a worker's own count would miss the output of its subprocesses.

Offsets alone lose output under a shell wrapper: after the program is killed, the shell's own message takes
the next offsets. The launcher therefore compares the repeated bytes with the last 4 KiB, and continues from a
difference.

## What the simulator found

| Finding | Fix |
|---|---|
| A replayed rank passed its last barrier with `TDM_OK` although another rank was lost (found while adapting the checker) | The reply to its initialization carries the barrier's status |
| A rank exited with parts in flight. Nobody acknowledged them, and another rank waited forever for its first checkpoint (1 of 30,000 seeds) | An exit advances the transfers |

Five defects were injected to test the checks, with 1,000 seeds each. Outputs that reserve no locks, selection
before the acknowledgements, holders that survive leaving the replica set, and moves without preparation were
all found within the first 48 seeds. Forgetting a grant of `TDM_OWNER_DIED` across a replay was not found, and
has a scripted test instead.

## The window of an unprotected rank

Checkpoints travel in the background, with a small window so that commits do not wait behind them. On five real
machines, `staged` as a plain program at 500 MB with diffs got a kill or a pause every 18 s on average. The diffs
filled the links, so ranks with a new backup stayed unprotected for minutes and could not move back. The twelfth
fault then lost the job: "its new backup has not received a checkpoint yet". No test on one machine had shown it.

A rank that is not protected now sends its checkpoint with a larger window. The same 20 faults at the same times
(10 kills, 10 pauses; commit `6b7e976`) then gave 20 evictions and `halo`'s checksum after 2,512 steps. The longest
step took 8.0 s. Those machines have no shared file system, so files were not compared.

The window's 16 MiB are not in the memory budget. With `--memory-limit 64M`, 22 of 24 jobs of one test then ended under
load. The window is now at most 1/256 of the limit, and none of 27 did.

**Open:** with `--replication replay` and another draw of faults (commit `4ec2031`), the 17th lost the job with the
same message. It killed a node 10 s after the eviction of another, with 20 ranks on three or four machines. The run
was not repeated. The probable cause is that a new backup gets only a *new* checkpoint, which a rank that waits at a
barrier for the replay of others cannot take. Copying the existing checkpoint and log with the shard would close
that window, at the price of a longer stall.
