# Checkpoints and inputs on the backups

A rank can continue on another machine only if that machine has its checkpoint and every input since. At
the users' size a node has 4 ranks with checkpoints of 200 MB each, and backs up 4 more, on a link of
80 MB/s. One round of checkpoints occupies the link for 10 s, in which commits must go on.

## Two paths

| Data | Path | Why |
|---|---|---|
| Inputs | Entries of the shard's log | They precede the commit in the same message, so they cost no round trip, and log synchronization covers them |
| Checkpoints | Parts of 256 KiB beside the log, two in flight per node | A log is acknowledged in order. A prototype that sent checkpoints through it stalled commits for 4 s |

Two entries enclose a transfer. The first starts the new input log, and the second selects the checkpoint once
every replica has it. A new replica gets the checkpoint [with its shard](#a-new-backup), so "can this node replay
the rank?" is the same question as "is a checkpoint selected?".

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
- **Files have no names** (`O_TMPFILE`), so no cleanup can be missed. The worker passes its file over the
  channel's socket, and nothing is copied on its own node. Nothing is synced: the files are useless once the
  node has lost its memory.
- **Inputs go into two logs during a transfer.** The alternative, segments that a replay concatenates, delays
  every restart to save a few seconds of double writes.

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

## A new backup

**The problem.** At first a new backup got only a *new* checkpoint, to avoid copying a log of up to 1 GiB. We
expected the gap to last a few seconds. But a rank takes a checkpoint only when a release or a barrier returns, and
after a failure every barrier waits for a replay. Of 76 jobs with a second failure aimed at that time, 38 lost a rank.
On five real machines, with a kill or a pause every 18 s, the 12th fault lost the job.

| Option | Result |
|---|---|
| A window of 16 MiB instead of 512 KiB for an unprotected rank, so that diffs do not starve its checkpoint | The same 20 faults passed (`6b7e976`). Another draw with `--replication replay` lost the job at its 17th (`4ec2031`). It shortens the gap and cannot close it |
| Commits wait for the new checkpoint | Not built: the checkpoint needs a commit to return, so this deadlocks |
| A checkpoint from within a wait, or by a signal | Not built: it helps neither a rank that is being replayed nor one with uncommitted writes |
| **The shard's copy includes the checkpoint and its log** | Needs no worker, so it covers all of those ranks |

The large window remains for copies and moves. It is at most 1/256 of `--memory-limit`: at 16 MiB, 22 of 24 jobs
with a limit of 64 MB ended under load, and with that bound none of 27.

**The design.** The joining replica opens the checkpoint with a hole for the log so far. New inputs arrive through the
shard's log and go behind the hole, while parts fill the image and the hole. The copy thus chases no moving end.

- The replica becomes in-sync only with both files. That made the set of a checkpoint's holders, and the log entry
  that maintained it, unnecessary.
- If a checkpoint is pending, only that one is copied, and then selected.
- The opening costs one round trip before the shard's header. The parts therefore travel during a rebuild of unsent
  pages, when the links would be idle.
- The copy carries the log's longest gap between inputs. Without it, the new backup's watchdog would end the
  replay of a rank with long intervals.

**Its cost.** The longest step when one of 5 machines is killed, with 750 MB and 4 ranks each, and checkpoints of about
190 MB. The versions alternated on the same machines, whose speed drifts: the median step with diffs was 0.9 to 1.6 s.

| | Without the copy, s | With it, s |
|---|---|---|
| Diffs, `--max-replay-time 1`, so that no replay hides the copy | 5.8; 6.6 | 7.4; 10.0 |
| `--replication replay --max-replay-time 8`, one run | 13.5 | 11.9 |

The cost follows from the bytes: a surviving machine sends and receives a checkpoint and a log for each shard that
it copies. In a large job that is one shard, so at 80 MB/s about 2.5 s for the checkpoint and at most 13 s more for
a log of 1 GiB. With 3 machines it is four shards, and full logs would add a minute. Neither case was measured.

**Moves paid twice.** A returning node got the old checkpoints with their logs, and then the fresh ones that a
move needs. Between faults 14 s apart most moves did not finish, so 20 ranks crowded on three machines and sent diffs.
The fresh checkpoint is now requested at once, and its transfer replaces the copy. Under the same faults the job
with `--replication replay` reached step 1,350 after 195 s, where it had been at 570 after 175 s. Those are single
runs on different machines, and the second also had the back-pressure below and other changes. A third run needed 375 s
for 1,500 steps, against about 900 steps for the first, so the gain is uncertain.

**Evidence.** The simulator now reports any rank that misses its replay without a refusal, a disk error, a full log
or a failed replay before. Two system tests kill a second node while no rank can take a checkpoint; both lose the
rank with the earlier code. On five real machines, `staged` ran as a plain program at 500 MB under the draw that had
lost the job, 13 pauses of 4 s and 8 kills in 375 s (`7264fc3`):

| | Steps | Faults during the job | Longest step, s | Checksum |
|---|---|---|---|---|
| Diffs | 700 | 21 | 8.2 | `halo`'s |
| `--replication replay` | 1,500 | 11 | 7.0 | `halo`'s |
| The same, on other machines (`b45f42e`) | 3,200 | 21 | 15.8 | `halo`'s |

## A slow disk

The protocol's thread used to wait 250 ms for room in the disk's queue, and then ended the rank's protection, because a
longer wait would get the node evicted. A loaded machine reached that. The wait now happens in the worker:

- A backup whose queue is full delays its acknowledgements.
- A node stops reading a worker's socket while its own queue is full, or while the backups have not acknowledged
  1/128 of `--memory-limit`, at most 64 MiB, of the rank's inputs. Delaying commits alone would bound nothing, because
  one interval can read a file of any size.
- A disk that completes no write for 30 s has failed. Otherwise it would stop the job for ever.

## The status of a barrier

A barrier used to return `TDM_ERROR_WORKER_LOST` if any rank was lost when the caller left it. A replayed rank leaves
its barrier late, so it could get the error where the others had got `TDM_OK`, and then read their next step's writes.
A check that all ranks get the same status failed in 20 of 1,000 seeds with checkpoints, and in 11 without: a live
rank can be late too. The error now begins with the first barrier at which the lost rank had not arrived.
