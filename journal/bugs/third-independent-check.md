# The third independent check

A tester (a model) that wrote no product code checked the rest of the restart contract, and then each new feature as it appeared, from
f0d07b70 to ca34bc03. Some ran before they were merged. Most cases ran once, on a loaded machine, and none on real hosts or NFS.

Two methods were used. Rows for a copy of the [contract's driver](../../docs/design/contract-tests.md) have an undisturbed job as their reference.
Seeded programs derive every expected word from their seed, and run on local nodes with up to three kills or pauses. Neither is in the repository.

| Subject | Cases | Method |
|---|---|---|
| `SIGTERM` | 49 | Ways to install a handler, to read the signal and to exit, in C and Python |
| Replayed stores | 60 | One extra store in a replay, to 10 kinds of page. All were detected |
| Planned moves | 161 | The contract's rows during a withdrawal (137), and a second fault during a move (24) |
| A paused launcher | 12 | Pauses of 8 and 14 s, most with a kill. All exact |
| Common directories | 34 | Changes by subprocesses and children, read through descriptors, mappings and threads |
| File operations | 30 | Random sequences with a killed host |
| One replay, and `--replication auto` | 600 | The contract's rows with unsent pages: 215 in each mode, and 170 with the loss of an exited rank's host. Under `auto`, the rows in Python send diffs |
| Shared memory | 75 | Changing owners, racing reads, locks, split barriers, eviction, in three replication modes |
| Collectives | 20 | Against exact sums, with kills and `--resume` |
| Tiled arrays | 174 and about 55 | Random tilings of 1 to 3 dimensions; system calls, threads, Python, export, wrong declarations |
| OpenMP | 175 | 52 constructs with GCC and Clang, 8 in Fortran, and libraries in Python |
| Private memory in commit checkpoints | 97 | `mremap`, `madvise`, `mprotect`, `realloc` and `read`, also on threads |
| Stop and resume | 15 | Tiled arrays, OpenMP and the two memory programs, most with two resumes. All right |

## A difference with status 0

| Case | Control | State |
|---|---|---|
| A program blocks `SIGTERM` after its `signalfd`, or creates that with `syscall` | It blocks first | Fixed in 0a1ec319, and checked again |
| `sigset` or `ssignal` installs the handler before `tdm_init_worker` | `signal` | Likewise |
| A finalized, unprotected worker handles `SIGTERM`, and then calls `execve` or `exit_group` | `exit` | Likewise |
| A moved rank's subprocess overwrites a common file in place, which another rank reads | The rank itself does so | Fixed in 3d8ec43c, and checked again |
| Broadcasts of 35 MiB give a manifest that is published, and that `--resume` cannot read | 10 MiB | Fixed in 1356137b |
| The fallback to a snapshot starts a restartable program in `main`, which appends 20 lines twice | One killed node | Fixed in 579e6b2d, and checked again |
| Write monitoring keeps mappings apart, so `mremap` fails in an undisturbed job | `--restart phases` | Fixed in 8710f26d, and checked again |
| An undeclared cell of a tiled array is compared on an OpenMP thread, or after finalizing | The initial thread | Fixed in 1a6002c1, and checked again |
| `numpy.nansum`, or a mask from `numpy.isfinite`, skips an undeclared cell | `numpy.where` | A known issue. It needs a wrong declaration |

## Lost jobs and stalls

| Case | State |
|---|---|
| A program with LLVM's OpenMP runtime and one thread is lost in its first crash | Fixed in 0c904a27, and checked again |
| A race between OpenMP threads, `rand` or an atomic exchange precedes the first audit, or a race occurs in every ninth step | A known issue |
| A `single nowait` block waits for a later one | A known issue |
| A withdrawal moves a rank whose wrapper has work left, or that has read a local file | Open: `withdrawal_moves_wrapped_rank` |
| `main` calls `pthread_exit` | Open: `thread_exit_after_finalization_hangs` |
| Under `--replication auto`, the host of an exited rank fails while another rank still reads its pages. Its rebuild diverges after a signal handler's `open`; diffs survive | That row now passes. A shorter window remains, before the exited rank's pages are sent |

The row `no_run_directory_and_same_node` also failed whenever a step took over 1 s; see [its change](../test-changes/contract-driver.md).
With a load of 100 on 32 cores, 1,000 ordered critical sections per thread made a step about 0.25 s longer than with `--openmp native` (one pair of runs).

Apart from the `mremap` case, reading the code suggested each difference with status 0. The seeded programs found no wrong word in shared memory.

## Not covered

The last version of `--replication auto` had only 20 cases. No case aimed at leases or fencing, whose change was only reviewed. None had a partition, Slurm, a launcher that never returns, or tiled arrays in Fortran or C++.
