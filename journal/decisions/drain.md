# Draining machines

## Problem

A planned shutdown was a failure: `SIGTERM` to a node left shards with one copy, repeated work, and could make a job unverified.
A prototype started the automatic withdrawal on a signal. That removes one node at a time, lets it join again, keeps its etcd
vote, and reports nothing.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Several nodes | One withdrawal after another; or one for a set | A set. In sequence, ranks move to nodes that leave next, and each node costs a pause. A set may replace all copies of a shard at once, which no other change does, so the simulator has a fault `drain` that must reach that case |
| Who knows the state | The drained node; the node that accepted the command; the record | The record (`drained_nodes`, `last_cancelled_drain`). The drained node may be dead, and the accepting node may be the drained one, or fail. The command repeats an idempotent request with the epoch at its start, which tells its own refusal from an older one |
| Where the command runs | The first three members, as for `status`; every host | Every host, through a second inbox that its first member polls twice per second. Without a shared file system, the natural host is the one that leaves |
| When the node exits | At its eviction; when the job no longer needs it | The latter. It stays as a non-member until etcd has replaced its voter, and joins again if a failure meanwhile leaves the job without a second machine |
| etcd | Remove, then add, as for a lost voter; add, then remove | Add first, because the old voter still works. Removing three of five first would leave a pair. A drained leader transfers its leadership, which avoids an election |
| Exit status of the node | 0; a new one; 143 | 143. A node's 0 is the job's success for the launcher and `job.sbatch`, and both already treat 143 as the end of one machine |

## Moves that made a healthy job unverified

The guess was that only a withdrawal skipped the check of wrappers. In fact the checks of wrappers and of output without a receiver
were in `start_error`, which applies only to a rank without a checkpoint, so every move of a protected rank skipped them. They are now in `restart_error`.

A rank that only reads its host's disk had no check at all, because paths are classified only on another host. In a job with several hosts, the
first host now classifies the paths that a rank reads after `tdm_init_worker`, and its open and mapped files at a checkpoint. The last 64 paths are
remembered, and the checks end with the first dependency. That refuses a rank which has read such a path once and never would again; `--common-directory` is
the remedy. A rank that first uses such a path after its move is still unverified, which no check can foresee.

## Snapshots on node-local disks

Two drained hosts could hold both copies of a part, although the command had exited with 0.

| Option | Verdict |
|---|---|
| Copy the parts before the nodes leave | Not built. A resume without two of its snapshot's disks is unverified anyway, because they have undo records. A snapshot during the drain would need the same again |
| Refuse the drain | Not built. A spot machine leaves regardless |
| **A new snapshot in an epoch without the drained nodes** | Chosen. It needs a barrier, which a job with a snapshot has had before |

A drained node is no member, so it asks the coordinator by datagram. A field of the job's record would have cost an epoch. A resume that finds a file on only one disk takes a snapshot for the same reason.

## Pauses

None of the changes below is in the product: the rows "Before" describe it. They passed the simulator and the tests of moves, but conflicted with
exclusive pages and with the shared copy of libraries, and the combination was not tested. Commit `18f889b4` has them as `journal/decisions/drain-pauses.patch`, written against `691881b7`.

The model is the production job at 1:10: 10 nodes with 4 ranks and 75 MB each, a spare, and links of 8 MB/s between network
namespaces. A step with diffs takes 1.2 s and fills 80% of each link. The 11 MB process images and the windows of the copies are not
scaled, which overstates both. Each row is one run on a machine with a load of 150 to 200, and includes the rows above it. All checksums were equal.

| Drain of one node to the spare | Longest step of the copy, s | Steps of the move, s | Node has left after, s | 59 steps, s | Checkpoints sent by the other nodes, MB |
|---|---|---|---|---|---|
| Before | 23 | 55 | 75 | 154 | 1,624 |
| Only the moving ranks take a checkpoint | 24 | 37, 16 | 67 | 155 | 594 |
| Pages by reference, and that checkpoint as a delta without the view | 23 | 15 | 45 | 116 | 513 |
| Windows of 0.1 s of the link's rate | 8.2 | 14 | 94 | 146 | 490 |

| Silent failure of one node, without a spare | Stall, s | Copies complete after, s | Replication, MB |
|---|---|---|---|
| Before | 10.0 | 9.4 | 2,886 |
| Only the moving ranks take a checkpoint | 9.8 | 9.6 | 2,895 |
| Pages by reference | 8.7 | 6.8 | 2,826 |

- **The targets are missed:** 2 s for a drain, and 8 s for this stall. The spare receives the diffs of 8 shards during the copy, which
  alone take 1.9 s per step. On 9 real machines with 900 MB, without these changes, the longest step of a drain of two took 4.6 s.
- **Pacing** limited the windows of a move's copies to 0.1 s of the estimated rate of the link. Its steps settled at 3.5 s, but it doubled the time
  that a spot machine needs, and lost more time in total.
- **The remaining 15 s** of the move are unexplained. In a small job the move's checkpoint took about 1 MB for each destination.
- **A wrong guess:** that one rank's restart makes every rank take a checkpoint. The counts were equal with and without a change for
  that, because a new process has passed no barrier when it is asked. Only a move raised the flag.
- **References** are decided on the primary, by comparing the logged bytes with its replica. A barrier's release moves and frees pages
  outside the log, so a rank that has arrived gets none. A joining replica lacks the blocks that are not copied yet, so a degraded job copies
  those first. Unsent pages have no reference, so replication by replay gains little.
- **Not tried:** commits that do not wait for joining replicas, entries that survive an epoch, and a node that surrenders its lease (up to 1 s).
