# Diagnosis and Slurm

## How `tidemark status` reaches a job

Only the job's user may ask, and that user is often on a login node.

| Option | Verdict |
|---|---|
| A client of the job's TCP port | Not built. `tidemark run` keeps its secret off the disk, and the key also depends on the layout; both would have to be published |
| A Unix socket per node | Not built. It does not cross machines, and remains after `SIGKILL` |
| Files in a directory with mode 0700 | Chosen. It works over a shared file system and in the temporary directory, and adds no listener |

Files need polling. Only the first three members poll, so the load on a file server does not grow with
the job, and one paused node does not hide the job at the moment when the user wants to see it. They
poll on a thread, because a hung file system must not stop heartbeats. An answer took 0.14 s with 3
nodes and 0.15 s with 24, on a busy machine. NFS itself was not tested.

The node that takes a request queries the members with datagrams. Reliable messages count as stalled
links, so looking at a slow node could have got it evicted.

A long wait is reported to the first member, which queries once per `--long-wait`. If each waiting node
queried the others, a stalled barrier would cost N² messages and N copies of the text.

The first design of `tidemark snapshot` had the node reply when the snapshot was complete. But only the
coordinator learns the outcome, and either node may fail meanwhile. The outcome became part of the
status, and the client polls it and repeats its request in a new epoch.

## What the summary can see

The node reads the clock at each request and reply. That needs no code in the worker and gives the
durations of waits to `status`, so it is always on. It cannot separate write tracking from the program.
In the run below, `compute` was 16.8 ms per barrier (with initialization), while the solver timed its own
kernel, write faults included, at 9.4 ms. Therefore the worker now times its write faults, flushes and
invalidations, and sends the sum with each commit. In a later run, `compute` was 7.6 ms per step and
`tracking` 6.5 ms, and the solver's own figure was 7.9 ms.

Perfetto's trace processor (v47) read that run's trace: all 6,146 spans on 4 tracks, without an error.

`tidemark run --nodes 4 -- tidemark-bench --size 64MiB`, alternating, at a load average of 87, in
thousands of steps per hour:

| Options | Runs | Median |
|---|---|---|
| None | 120, 125, 99, 114, 97 | 114 |
| `--summary --trace` | 119, 120, 108, 123, 121 | 120 |

The cost is below that noise. It was not measured on an idle machine.

Perfetto's trace processor (v47) imported a trace of 6 ranks with all 2,174 spans and no error.

With `-ex backtrace`, gdb made every successful worker exit with 1, because a finished program has no
stack. The documented command uses `thread apply all backtrace`.

## Memory samples

Sampling twice a second took 4.6% of a node's CPU with 250 nodes, because it resolves every descriptor.
It now runs only with `--report`, at an interval of 200 times the last sample's duration (0.5 to 5 s),
which bounds it to about 0.5%. One more sample at the final barrier catches the peak of a short run.

## Slurm

The index comes from `SLURM_NODEID` and `SLURM_LOCALID`, because `SLURM_PROCID` follows the host list
only under the block distribution. The variables were checked against the `srun` manual of Slurm 22.05.

The batch script takes the warning signal itself and calls `tidemark snapshot`, which tells it when the
snapshot is durable; a signal to the tasks would not. Its first version requeued a job that had finished
during that snapshot. `srun`'s status is useless after a survived failure, so the script reads the
nodes' reports.

The check against a real Slurm takes 22 s. It needs root for its namespaces and two daemons that the
other tests do not, so it is a script outside ctest. The failure of the batch script's own machine is
left to Slurm's requeueing, and was not tested.
