# The third independent check of the restart contract

The tester is a model, and wrote none of the product. It read the code behind each promise, and aimed a fault at it. It then ran random faults
against the same code. The [second check](second-contract-check.md) had covered wrappers, signals and paths.

Each job's output and files were compared with those of an undisturbed job on one node. All ran on one 32-core machine, at a load average of
mostly 100 to 200. Hosts were local nodes, or network and PID namespaces with the job's own etcd. The scripts of the random runs are not in the repository.

## Finds

All but the last came from reading.

| Case | Result | Control | State |
|---|---|---|---|
| Ranks update a file under `flock`, and the holder's node crashes after an output | **Status 0**, with two of three updates lost | No crash | Unverified now: `file_lock_lost_during_failure` |
| The same, but the other ranks take that lock before `tdm_init_worker` | **Status 0**, also after the first fix | They take it later | Unverified now |
| A symbolic link to an input or to the outputs' directory gets another target between a stop and its resume | **Status 0**, with other or missing rows | An edited file: unverified | Unverified now |
| Under `--replication auto`, a rank holds a `flock` at its last commit, and fails | The job hangs: the replay waits for a holder that waits for its pages | Diffs | Fixed: `flock_blocks_return_of_unsent_pages` |
| A program calls `alarm(8)` in each step, after a change had removed that call's commit checkpoint | One crash ends the job: the other ranks' alarms expire during the replay | The previous commit | Fixed: `long_replay_expires_watchdog` |
| Of six hosts in three domains, the only voter of one domain fails. Another domain fails within a second after commits have resumed | The job ends, because etcd has no quorum | A delay of 3 s | Fixed: commits wait for the voter. Three repetitions were exact |
| All hosts lose power while a snapshot on node-local disks is being copied. One crashes again within 0.3 s after the resume | The job ends with 1, because a file is missing. That the copy was incomplete is inferred from the logs | No second crash | A [known issue](../../docs/reference/known-issues.md) |

## `--replication auto`

The question was whether it ends or corrupts any job that diffs would save. At commit 57c88002 the tester knew of none. That is no proof.

| Faults | Jobs | Outcome |
|---|---|---|
| A crash after the exit of a rank whose pages no replay can compute, at 95bd5802 | 8 | All lost, which shows that the test reaches the known window |
| The same after the final commit had begun to send the pages | 24 | 22 exact. Two also killed a live rank that cannot replay, and ended with diffs too |
| Random crashes, second failures, pauses, moves, stops and resumes, before that change | 120 | 116 exact, of which 82 rebuilt pages. Two were unverified because of `system`, and two exceeded the script's timeout while they still made progress |
| Crashes in the final commit, in a replay, and in the first steps of racy OpenMP regions, and stops and resumes, after that change | 54 | All exact, of which 34 rebuilt pages |
| Random faults after the code of exclusive pages had been added, without its option | 27 | All exact |
| A kill, a pause, `SIGTERM`, a stop or a short `--unavailable-timeout` during a replay of several seconds | 11 | All exact |
| A crash with full, frozen or emptied checkpoint disks | 6 in each mode | All exact |
| `--memory-limit` near the job's size, with and without a crash | About 30 in each mode | The same status in each pair. In about half of them, `auto` sent only diffs |

The random programs combined locks, split barriers, the heap, freed regions, tiled arrays, OpenMP, other threads, signals and moving parts.

## Other mechanisms

| Subject | Jobs | Outcome |
|---|---|---|
| Fencing: ranks append, overwrite, rename and remove files under one-way, partial, flapping and resetting partitions and pauses | 60 | All exact. 31 had an eviction |
| The stored runtime after an upgrade or a removal of the installation, in C, Fortran and Python, with a crash and a second stop | 4 | All exact. The upgrade only appended a byte to two binaries |
| Fortran's `tdm_gather_cells` into sections, components and pointers, with both storages, at `-O0` and `-O2` | 4 | All exact. The C++ header was only read |
| Tiled arrays through four resumes with random worker counts, with kills and snapshots while they move | 26 | All exact |
| A resume beside a paused predecessor that then wakes, with locks that do not reach it | 10 | All exact. Before the fix, one of two jobs had a wrong file with status 0 |
| Random renames, links, truncations and rewrites under frequent snapshots, with stops and kills of all nodes | 48 | 43 exact. The other five called `renameat2` with `RENAME_EXCHANGE`, and exited with 1 |
| `tidemark drain` with a fault in the middle. After its success, the drained hosts and one more lost power | 19 | All drains succeeded. 16 jobs were exact, and three exceeded the script's timeout while they still made progress |
| The loss of a domain: at once, staggered, by a partition, after a healed one, after a drain, and after the loss of a host | 20 | 18 exact, and two with the find above |
| `--exclusive-pages` under `auto`, with racing readers of uncommitted values, recalls under locks, crashes and resumes | 46 | 44 exact. Two that had stored `RDTSC` diverged, and ended with 1 |
| Processes from node-local disks, after a stop or a power loss and a reboot, with and without a lost disk and a crash | 40 | 26 exact, and 5 unverified as documented. Nine ended with 1 after a crash: six had also lost a disk, and three are the find above |

## Not covered

No job had real machines, NFS, Slurm, a container or more than nine ranks. No fault was aimed at the new checks of undeclared cells, or at the libraries that checkpoints share.
