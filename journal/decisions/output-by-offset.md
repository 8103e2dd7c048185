# Output without a launcher

## Problem

Under `tidemark node`, output counted as delivered once the node had written it to its own standard output. That write and
its record cannot be atomic, so four crashes repeated 2 or 3 lines with status 0. Under `srun` the write only reaches a buffer
on the same machine: one crash left 38,148 of 40,000 lines in a `COMPLETED` job. `job.sbatch` needed an end marker and
`sed -u` to detect write errors of one stream. A successor of rank 0 also read its own node's input, even an empty one.

## Options

Only the first was built. The others were rejected by argument.

| Option | Result |
|---|---|
| A file per rank in the run directory, written by offset | Chosen. A repeated write is idempotent, also that of a paused node, and the files are readable without a tool |
| A log of records per node | No write conflicts and one sync per node, but a reader must reorder records across files |
| Record each write's start and end, and mark a crash between them | It cannot see the buffers of `ssh` and `srun`, and the status would depend on microseconds |
| One node prints for all | That node's crash has the same problem |
| With a run directory, print nothing | Existing command lines would show no output |

The nodes therefore keep printing a copy, with its logged offsets and its wait after each write. `--no-output-copy` omits both.
After a restart, the job says that the copy may differ.

## Design

- **Each node process has its own index** of durable sizes, which it replaces after `fdatasync`. An NFS client may write pages
  in any order, so a file's size proves nothing. One index per rank would have two writers while an evicted node is paused.
- **The directory has the membership record's random ID**, because two runs of one command line have the same job ID.
- **Whether a rank has printed is replicated** as `StreamUsage`, before the commit or output that changes it. Marking every
  successor that prints would fail the many ranks that print only a result. A write after the last commit has no record, but the
  successor repeats it before its first commit.
- **A restart on the same node needs no files**, since that node's merger knows the offsets.
- **Another input is refused when it is read.** Refusing the restart would lose jobs that never read, and whose first node has a
  terminal. A read of an empty pipe is invisible to the node, so the pipe gets one byte, whose absence the node checks before
  it forwards any request.
- **`tidemark output --follow` records its offsets**, so a requeued job prints what a failed batch host has not.

## Measurements

One rank writes lines of 100 bytes in blocks of 1 MB. Two nodes, one machine, a local disk, load average 80 to 100 on 32 cores.
The times include the job's start. Three alternating runs, without Slurm and NFS:

| Path to the job's output file | Bytes | Seconds | MB/s |
|---|---|---|---|
| The nodes' output through `sed -u`, as in the old `job.sbatch` | 10 MB | 3.83, 3.70, 3.79 | 2.6 to 2.7 |
| `--no-output-copy` and `tidemark output --follow` | 500 MB | 1.64, 1.66, 1.69 | 296 to 305 |

The first attempt used `fwrite`, and reached 0.7 MB/s on this path and 0.6 MB/s with a launcher. The stream was line-buffered, so each line
waited for the backup.

## What failed

- `srun --whole --cpu-bind=none` prints a notice for each step without a task plugin, and Slurm 22.05 ignores `--whole` beside
  `--cpus-per-task`. The script passes only one of `--whole` and `--cpus-per-task`.

## Later gaps

The first version had three cases with status 0, each of which now has rows in `tests/contract/rows/output.py`.

| Case | Rule | Rejected by argument |
|---|---|---|
| Pipes were compared only in their first 256 KiB, and not with a file | Node 0 reads ahead as far as the other nodes do, and replicates one length and hash for both kinds. A read beyond that length is unverified | A hash of only the consumed bytes misses a difference in the unread ones. Refusing the uncompared bytes would lose jobs with a slow producer |
| The digest was first replicated at `tdm_init_worker` | It is replicated at the start of the command, and an empty one compares nothing | Only the second half makes each setup that reads its input unverified |
| A node failed after its rank's exit | The last `StreamUsage` says whether only that node has the output. The `ExitEntry` keeps it, and the recovery marks the rank | Marking every exited rank fails those that print nothing |

## Limits

A pipe over 64 MiB is not compared to its end, because a successor would have to discard bytes that its rank may need.
A node that fails after the last rank's exit may lose buffered output while the others exit with 0: some message is always the last.
