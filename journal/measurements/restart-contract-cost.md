# The cost of the restart contract

Does the contract slow down jobs? `9dbcd8df` precedes it, and `931c2f94` has it. Later fixes are not measured.
[The last section](#summary) has the programs' arguments and the summary.

## Method

One idle 32-core AMD EPYC virtual machine with Linux 6.18 ran all programs on one commit and then on the other, three times, without a warm-up.
Each job was `tidemark run --nodes 8 --workers 8` in an empty directory. Seconds run from launch to exit.

- The killed jobs had `--run-directory` and `--progress 10`. Node 3 got `SIGKILL` at the line `step 50`, and each job logged one eviction.
- The bash script runs `set -e`, exports one variable, and starts the program without `exec`.
- The aquifer had `OMP_WAIT_POLICY=passive`. The four short examples had `OMP_NUM_THREADS=1` and `OPENBLAS_NUM_THREADS=1`.

## Runs

The columns are in the order of execution. A is `9dbcd8df`, and B is `931c2f94`.

| Figure | A1 | B1 | A2 | B2 | A3 | B3 |
|---|---|---|---|---|---|---|
| Rows, median ms per step | 37.8 | 34.0 | 32.6 | 31.5 | 31.8 | 31.1 |
| Rows, seconds | 5.34 | 4.88 | 4.56 | 4.49 | 4.54 | 4.35 |
| Tiles, median ms per step | 103.2 | 96.0 | 99.7 | 96.9 | 88.6 | 89.4 |
| Tiles, seconds | 7.55 | 7.17 | 7.49 | 7.12 | 6.69 | 6.62 |
| Replay, median ms per step | 24.8 | 24.1 | 23.4 | 23.6 | 23.6 | 24.1 |
| Replay, seconds | 6.43 | 6.14 | 6.02 | 6.14 | 6.14 | 6.09 |
| Killed node, diffs, longest step in seconds | 1.12 | 1.05 | 0.97 | 1.13 | 1.02 | 1.06 |
| Killed node, diffs, seconds | 7.47 | 6.89 | 6.59 | 6.74 | 6.57 | 6.61 |
| Killed node, replay, longest step in seconds | 1.15 | 1.15 | 1.12 | 1.05 | 1.09 | 1.16 |
| Killed node, replay, seconds | 6.24 | 6.30 | 5.97 | 5.62 | 5.90 | 5.93 |
| Locks, critical sections per second | 2,757 | 2,944 | 3,454 | 3,820 | 3,771 | 3,355 |
| Aquifer, two threads, seconds | 38.97 | 34.98 | 33.11 | 32.13 | 33.17 | 32.78 |
| Aquifer, one thread, seconds | 2.53 | 2.37 | 2.24 | 2.22 | 2.10 | 2.29 |
| Trivial job, minimum of five, ms | 198 | 172 | 167 | 196 | 164 | 195 |
| Its median | 200 | 194 | 195 | 201 | 167 | 197 |
| Its maximum | 214 | 210 | 216 | 227 | 169 | 201 |
| Trivial job under bash, minimum of five, ms | 199 | 219 | 168 | 197 | 167 | 191 |
| Its median | 203 | 226 | 195 | 224 | 191 | 229 |
| Its maximum | 212 | 228 | 215 | 236 | 199 | 231 |
| C, seconds | 1.02 | 0.93 | 0.80 | 0.96 | 0.83 | 0.92 |
| C++, seconds | 1.32 | 1.31 | 1.17 | 1.27 | 1.15 | 1.17 |
| Fortran, seconds | 1.50 | 1.44 | 1.30 | 1.41 | 1.26 | 1.43 |
| Python, seconds | 2.47 | 2.25 | 2.04 | 2.20 | 1.99 | 2.12 |
| Wait of all virtual processors for the host's, seconds | 22.0 | 3.6 | 1.7 | 1.2 | 1.2 | 2.0 |

Only the job under bash is slower beyond the earlier range: by 31 ms, or 16%. The medians of the four short examples rose by 0.10 to 0.16 s.
Only A1, which competed with other load on the host, makes the ranges of C, Fortran and Python overlap, so this cost is probably real.
Neither difference was profiled, and the runs do not show whether the second is per job or per step.

## Checked results

Every job exited with 0. The lock benchmark and the C and C++ examples check their own results. These values were equal in all six runs:

| Program | Value | Also equals |
|---|---|---|
| Rows, and both jobs with a killed node | `dbcbc07c93328c0c` | `--serial` |
| Tiles | `57abe7d5548a0916` | `--serial` |
| Replay | `a5e61011ba039739` | `--serial` |
| Aquifer: the start of the MD5 of `gauges.txt` and `maps.nc` | `ee52239e4bd6` | The other thread count |
| Groundwater in Fortran | `7FF53156887E999F` | Python |

## The earlier fixes

These are the ranges of three alternating runs of the same launch command, in an earlier measurement on a 32-core AMD EPYC virtual machine.

| Program | `b9f3803` | `1c3f97d` |
|---|---|---|
| `tidemark-bench --plain --size 512MiB --steps 100`, median ms per step | 31.4 to 38.3 | 32.4 to 36.2 |
| The same with `--steps 40 --layout tiles` | 102 to 124 | 95 to 110 |
| The same with `--steps 200`, under `--replication replay` | 20.6 to 24.2 | 23.2 to 29.8 |
| `tidemark-scale locks`, critical sections per second | 4,630 to 4,860 | 3,430 to 3,950 |
| `tidemark-example-aquifer 500 300` with two passive OpenMP threads, seconds | 2.4 to 3.3 | **32 to 34** |

At `1c3f97d`, the OpenMP example takes a commit checkpoint at each barrier. Each entry in [bugs](../bugs/README.md) has the cost of its fix.

## Summary

Commit `931c2f94` has the [restart contract](../../docs/reference/restart.md), and `9dbcd8df` precedes it. The figures are the minimum / median / maximum of three
alternating runs of `tidemark run --nodes 8 --workers 8` on one idle 32-core AMD EPYC virtual machine. Seconds run from launch to exit.
Every job exited with 0, and every checksum of `tidemark-bench` equals that of `--serial`.

| Program | `9dbcd8df` | `931c2f94` |
|---|---|---|
| `tidemark-bench --plain --size 512MiB --steps 100`, median ms per step | 31.8 / 32.6 / 37.8 | 31.1 / 31.5 / 34.0 |
| The same with `--steps 40 --layout tiles` | 89 / 100 / 103 | 89 / 96 / 97 |
| The same with `--steps 200`, under `--replication replay` | 23.4 / 23.6 / 24.8 | 23.6 / 24.1 / 24.1 |
| The first command with a node killed at step 50, longest step in seconds | 0.97 / 1.02 / 1.12 | 1.05 / 1.06 / 1.13 |
| The same under `--replication replay` | 1.09 / 1.12 / 1.15 | 1.05 / 1.15 / 1.16 |
| `tidemark-scale locks`, critical sections per second | 2,760 / 3,450 / 3,770 | 2,940 / 3,360 / 3,820 |
| `tidemark-example-aquifer 500 300` with one thread, seconds | 2.10 / 2.24 / 2.53 | 2.22 / 2.29 / 2.37 |
| The same with two passive OpenMP threads | **33.1 / 33.2 / 39.0** | **32.1 / 32.8 / 35.0** |
| A trivial job, `tidemark-example-counter 1`, median seconds of five launches | 0.167 / 0.195 / 0.200 | 0.194 / 0.197 / 0.201 |
| The same under a bash script | 0.191 / 0.195 / 0.203 | 0.224 / 0.226 / 0.229 |
| C: `tidemark-example-counter 300`, seconds | 0.80 / 0.83 / 1.02 | 0.92 / 0.93 / 0.96 |
| C++: `tidemark-example-stencil 500 300`, seconds | 1.15 / 1.17 / 1.32 | 1.17 / 1.27 / 1.31 |
| Fortran: `tidemark-example-groundwater 500 300` with one thread, seconds | 1.26 / 1.30 / 1.50 | 1.41 / 1.43 / 1.44 |
| Python: `groundwater.py 500 300`, seconds | 1.99 / 2.04 / 2.47 | 2.12 / 2.20 / 2.25 |

The contract adds about 30 ms to a job under a script. The medians of the last four examples are 8 to 12% higher, but lie within
the earlier ranges. All other medians differ by less than 4%.

Ranks with other threads pay most, because each [event](../../docs/reference/checkpoints.md#events) costs a commit checkpoint. At these commits the OpenMP example takes one
at each barrier, as it does today under `--openmp native`. With [deterministic regions](../decisions/deterministic-openmp.md) and their audits, commit `74470656` takes 3.59 / 3.61 / 3.78 s with two passive
threads, and 2.18 / 2.29 / 2.41 s with one.
