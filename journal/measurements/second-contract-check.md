# The second independent check of the restart contract

A second tester (a model), which wrote none of the rules, read the newest code and aimed faults at it. The
[first check](contract-check.md) had covered single wrappers, path classes and process state. All results are from the unchanged
commit 6db1dbc0, so this entry does not say what was fixed afterwards.

Each case is a row for a copy of the driver of [tests/contract](../../docs/design/contract-tests.md), with an undisturbed job as its
reference. The copy had three additions: `SIGTERM` to one node or to all processes of a host, a fault in a setup without effects, and
paused hosts that rejoin a job without spares. Most cases ran once, under `tidemark node`.

| Subject | Cases | Exact | Unverified | Refused | Status 0 with a difference |
|---|---|---|---|---|---|
| `SIGTERM`, shutdowns and pauses, with handlers, traps and subprocesses | 41 | 24 | 11 | 1 | 5 |
| Second starts | 16 | 10 | 4 | 1 | 1 |
| The mark, with a second failure, a failure at the exit, or a snapshot | 16 | 0 | 16 | 0 | 0 |
| Common directories | 29 | 3 | 19 | 0 | 7 |
| `TMPDIR`, subprocesses, streams, and work after finalizing | 77 | 50 | 21 | 6 | 0 |
| Total | 179 | 87 | 71 | 8 | 13 |

No job hung. Of the fifth group, 24 cases had two faults at random times. Some ran under `--replication replay`.
Another 11 cases were invalid: the crash point `setup` is itself an effect (5), another rank's mark hid the result (4), or the signal missed
the node (2).

## Status 0 with a difference

| Case | Control | Cause |
|---|---|---|
| One node or worker gets `SIGTERM` before `tdm_init_worker`. The handler sets a flag, and the job stops after 1 of 6 steps | The same signal after that call: exact | The handler is not wrapped yet, and a node that stops still accepts the first checkpoint, which has the flag |
| One worker gets `SIGTERM` between `popen` or `subprocess.run` and its next commit. The job stops early, or lacks a result file | Without the subprocess, or with `system`: exact | The log has stopped, so the program gets the signal. `tdm_finalize_worker` then counts it as an agreed stop |
| A rank blocks `SIGTERM`, and sees it with `sigpending` | A handler: exact | That call does not count as a receipt |
| A second start of rank 0 reads another node's different standard input | Equal inputs: exact | The input's hash is first replicated in `tdm_init_worker` |
| A rank replaces a common file on its second host, restarts on its first, and reads the old contents | A restart on a third host: unverified | `HostPaths::restore_state` ends all checks on the first host |
| A rank renames or removes a directory in a common directory, and reads a file below it on another host | A change of that file: unverified | `is_change_missing` ignores the ancestors that exist on the new host |
| Python writes a common file before `import tidemark` | After the import: unverified | Earlier writes only prevent a move |
| The setup calls `truncate` or `chmod` on a common file | After `tdm_init_worker`: unverified | The setup's changes are observed through a list of interposed functions |

Four of the eight causes concern the time before `tdm_init_worker`.

## Ordinary programs that were not exact

| Case | Outcome |
|---|---|
| Fortran reads its input without `action='read'`, and fails before `tdm_init_worker`. The runtime opens the file for writing | Unverified |
| `system("mkdir -p")` under `\| tee FILE`, with a fault before the next commit | Unverified |
| A command of `system` that makes a hard link in `TMPDIR` and moves a file out of it, likewise | Unverified |
| A writable `numpy.memmap` in `TMPDIR`, likewise | The rank is lost |
| A host shuts down between `popen` and the next commit, and the program handles `SIGTERM` | The rank is lost |

These stayed exact across two restarts, also under `--replication replay`: HDF5 and SQLite files in `TMPDIR`, staging there with `gzip`, and
a scratch file to which the rank and its commands both append.

## Not covered

No case had a lost launcher, Slurm, a container, a partition or NFS. A snapshot's mark was read from its manifest, and that snapshot was not
resumed. No fault was aimed at a move.
