# An independent check of stops, resumes and rollbacks

The tester, a model, had not written [process snapshots](../decisions/process-snapshots.md). It read
[the promises](../../docs/guide/stop-and-resume.md) and their code, and then aimed one fault at a time. Each run compared
all files with those of an undisturbed job. The scripts are not in the repository; they used the namespace hosts of `tests/resume`,
with four ranks and new hosts for each attempt. The first builds preceded the feature's commit, and the last was b0389bef's code.

## What was tried

295 runs of 238 combinations of a program, a fault and options had a verdict, and so had 6 runs on one host's own disk. Of the 132
programs, 2 are in C with OpenMP, 1 is in Fortran with OpenMP, and the others are in Python.

| Area | Cases |
|---|---|
| File operations | Appends, overwrites, truncations, renames, links, log rotation, `copy_file_range`, `sendfile`, `fallocate`, `flock`, listings, mappings, `$TMPDIR`, SQLite, NetCDF, outputs before `tdm_init_worker` and after `tdm_finalize_worker` |
| Unrecorded changes | Subprocesses, `fork`, threads, writable mappings, `splice`, `renameat2`: never status 0 with a wrong file |
| Wrappers | Redirections, `tee`, `timeout`, commands before and after the program, background commands |
| Shared memory | Tiled arrays, the heap and freed regions, with `--replication diffs` and `replay` |
| The user | Edited inputs and outputs, a moved or copied directory, a reused snapshot directory, two resumes at once and in turn, a resume beside a paused job |
| The snapshot directory | Full during the job and during the rollback, on another file system, without its newest manifest |
| Faults in a rollback | 9 kills or pauses of one host: all exact. A kill of all hosts: number 11 below |
| Random sequences | 26 jobs with up to five faults each: kills of one, two or all hosts and `SIGTERM`, also during a stop or a resume. One had a wrong file, because the test program appended without an order inside a split barrier; it was exact once corrected |

Not tried: real machines, NFS, a power loss, `job.sbatch`, the stored runtime, and `--replication auto`, which did not exist yet.

## Finds

Random faults found only numbers 14 and 15. Reading the code found the others.

| | Trigger | Result | State |
|---|---|---|---|
| 1 | `rm snapshots/*` leaves `undo`, and a new job stops and resumes there | The earlier job's records put zeros into an output; **status 0** | Fixed |
| 2 | The user truncates or replaces an output before the resume | Zeros, or a truncated file; **status 0** | Unverified if the file has a record. Open after a stop, and for edited inputs |
| 3 | A path contains `/__pycache__`, or the program calls `utime` and reads that time | Not rolled back; **status 0** | Fixed |
| 4 | A rank replaces a file that it has open | The rank is lost after the rollback | Open |
| 5 | `mkdir` with mode 0555 | The rollback fails | Fixed |
| 6, 7 | No snapshot has images | The program started in `main`, **truncated its outputs** before `tdm_init_worker`, and named the wrong cause | Fixed: refused |
| 8 | A resume from a copy of the directories | **Rolled back the original's finished outputs** | Fixed: refused |
| 9 | The newest records are deleted | Repeated appends; **status 0** | Open |
| 10 | The snapshot directory is on another file system | The rollback of a new file failed with `EBADF` | Fixed |
| 11 | All hosts fail while the rollback recreates a removed file | The next rollback **deleted the only copy**. The fix of number 2 had caused it | Fixed |
| 12 | A subprocess, a wrapper or another rank changes a common directory before the snapshot | The rank read the new host's copy; **status 0** | Fixed: unverified |
| 13 | As number 4, but the file was closed first, on another file system than the snapshots | The rank is lost. A replaced symbolic link there is unverified | Open |
| 14 | `SIGTERM` in a split barrier, a resume, and a snapshot of that barrier | Unverified with exact files; seen once, and the cause is from reading | Fixed; two further runs were exact |
| 15 | Two of three hosts fail | The fallback cannot start | The manual now says so |
| 16 | A name of 250 bytes, or a path near `PATH_MAX` | The rollback fails | Open |

Each other fixed case failed before its fix and passed after it. The open ones are [known issues](../../docs/reference/known-issues.md).
