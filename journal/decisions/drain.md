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
