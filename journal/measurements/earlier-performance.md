# Performance before automatic restart

This was a page of the manual. [docs/design/performance.md](../../docs/design/performance.md) has the current figures.

The workload is the [flood benchmark](../../docs/guide/flood.md): row strips, 60% wet unless stated, with two locks and
a barrier per step. Checksums were compared with the serial kernel's or with `halo`'s.
[benchmarks.md](earlier-benchmarks.md) has latencies and other workloads. From [Recovery](#recovery) on, the figures
are those of version 0.1.0, without encryption; [security.md](../../docs/reference/security.md#cost) has its cost.

| Baseline | Saves |
|---|---|
| `halo` | Nothing |
| `partner` | Each step's new state, on another machine: the same durability as Tidemark |
| `partner-lz4` | The same, as changed blocks compressed with LZ4 |
| `periodic` | Like `partner`, every 100 steps |

## 48 GB on 64 machines

256 workers on 64 four-core AMD EPYC virtual machines, whose traffic passes through tunnels that use
their cores. Link and processor speeds vary between machines and runs. Each machine ran

```sh
tidemark node --hosts $HOSTS --node-index $I --workers 256 -- tidemark-bench --size 48GB --steps 588
tidemark-baseline --hosts $HOSTS --node-index $I --workers 256 --system $SYSTEM --size 48GB --steps 588
```

once, on Linux 7.3 with OpenSSL 3.0. The 12 warm-up steps make 600, and the time runs from launch to exit.
The code was commit `e4dd5be` with the recovery fixes of `46b99cc`.

| System | Seconds | Steps per hour | Median step, s |
|---|---|---|---|
| Tidemark | 886 | **2,438** | 1.39 |
| `partner`, 8 steps | 44 | 654 | 5.1 |
| `periodic` | 78 | 27,800 | 0.071 |
| `halo` | 57 | 37,600 | 0.076 |

During Tidemark's run one machine was destroyed, and the hosting service lost another for an unknown
reason. The longest step took 4.6 s, and the checksum equalled `halo`'s. A machine sent 123 MB in each of
the last steps.

### Layouts and shadows

Shorter single runs on the same machines, at commit `01ec883`. All had `halo`'s checksum and no eviction.

| Options of `tidemark-bench` | Steps | Seconds | Launch to the first step, s | A later step, s |
|---|---|---|---|---|
| None: the start of the run above | | | 17 | 1.35 |
| `--run-kernel`, with [shadows](../decisions/shadows.md) | 40 | 44 | 14 | 0.39 |
| `--layout tiles` | 40 | 136 | 18 | 2.3 |
| `--layout columns` | 10 | 354 | 63 | 20 |

A page with several writers has larger diffs, which go to every machine that holds it. Column strips are
further bound by the node's one protocol thread, which handles a small diff for nearly every row of every
worker, and they need 10 to 12 GB on each machine. The [journal](../decisions/shared-pages.md) has a profile.

## 12 GB on 16 machines

The same command with 64 workers, `--size 12GB` and 40 steps in all, at commit `0398d81`. Rows are medians
of three runs that alternated with version 0.1.0; the other layouts ran once. All checksums were equal.

| Layout | Seconds | Median step, s |
|---|---|---|
| Rows | 56 | 0.93 |
| Rows, version 0.1.0, without encryption | 62 | 0.83 |
| Tiles | 93 | 1.6 |
| Columns | 418 | 8.1 |

On 8 such machines at 4 GB, coherence traffic was at most 0.16% of replication traffic, and no page
crossed to a node twice between synchronizations (`steady_state` in `--report`; one run).

[scaling.md](earlier-scaling.md) has up to 1,000 machines.

## Recovery

The target for the longest step is the failure timeout, plus 1 s, plus the time to copy one shard.
`bench/scripts/recovery.py` measures it on one machine. These figures are from `tidemark-bench` with 32 workers
on 16 two-core virtual machines.

| Grid | Faults | Commit | Longest step, s | Target, s |
|---|---|---|---|---|
| 512 MiB | 31 random ones, and a destroyed machine | `e08491c` | 3.03 | 3.09: met |
| 4 GiB | One pause in each of seven runs | `2451e22` | 3.29 to 4.88 | 3.69: **missed** in five |

The restarted rank's first step shares two cores and a link with the copy of its shard; see
[the journal](../decisions/recovery.md).

## One machine

From here on: 8 nodes with one worker each on an idle 32-core AMD EPYC virtual machine, at commit
`991dc29`, three alternating runs. Mean step time in ms, minimum / median / maximum:

```sh
bench/scripts/run_benchmark.py loopback --steps 100 --reference halo
bench/scripts/run_benchmark.py gigabit --steps 100 --reference halo --size 128MiB
```

| System | `loopback`, 512 MiB | `gigabit`, 128 MiB |
|---|---|---|
| Tidemark | 30.8 / 31.6 / 33.2 | 24.8 / 25.1 / 25.6 |
| `halo` | 7.6 / 7.9 / 8.2 | 2.0 / 2.3 / 2.4 |
| `partner` | 28.7 / 31.5 / 33.8 | 85.0 / 85.0 / 85.0 |
| `partner-lz4` | 43.0 / 43.9 / 44.4 | 43.0 / 43.0 / 43.0 |
| `periodic` | 7.0 / 9.0 / 10.3 | 2.6 / 3.1 / 3.2 |

At commit `27a84d0`, these baselines were 2 to 21% faster on sockets than on Open MPI, so ratios use
sockets. [The journal](step-time.md#against-baseline) compares Tidemark with the tag `baseline`.

## Targets

Medians of `bench/scripts/run_benchmark.py targets --groups flood,kernels --settings loopback,gigabit`, a
separate series of runs.

| Case | Target | Result |
|---|---|---|
| `gigabit`: steps per hour / `partner`, and / `partner-lz4` | 2, and 1.3 | 3.42, and 1.73 |
| `gigabit`, 100% wet and `random`: steps per hour / `partner` | 1.3 and 0.9 | 1.97 and 1.14 |
| `gigabit`: step time / roofline | at most 1.15 | 1.06 |
| Step time p99 / p50, `loopback` and `gigabit` | at most 1.5 | 1.25 and 1.11 |
| `loopback`: peak memory of the busiest node / its share | at most 4 | 3.58 |

### Missed targets

| Case | Target | Result | Roofline | Cause |
|---|---|---|---|---|
| `loopback`, 60% and 100% wet: steps per hour / `partner` | 1.3 and 1.0 | 0.90 and 0.89 | Memory traffic: an estimated 3 ms per node at 60% wet | Encoding, and applying at two replicas, compete with the kernel for cores and memory |
| `gigabit`, 30% and 100% wet: step time / roofline | at most 1.15 | 1.31 and 1.16 | Sent bytes / link rate, plus round trips | The locks and the barrier follow the transfer |
| Heavy kernel: step time / `halo` | at most 1.10, with compute twice the wire time | 1.15 (`--work-factor 53`, separate runs). The script chose only 1.5 to 1.8 times the wire time, and got 1.39 | 1 | Write faults, and the last spans are sent after the computation |
| 48 GB: peak memory of the busiest machine / mean share, two runs | at most 4 | 4.3 and 4.6 (median machine: 3.8 and 4.0) | About 3.35 | Strips are balanced by wet cells, so they differ in size |

The journal has the profile of [a step](step-time.md).
Further targets are missed by [snapshots written back to back](../../docs/guide/snapshots.md#cost),
[a critical section after a large commit](earlier-benchmarks.md#single-operations),
[skewed locks](earlier-benchmarks.md#lock-throughput) and [recovery on 1,000 machines](earlier-scaling.md#recovery).

## Shadows

[Kernels](../decisions/shadows.md) in the same series, with the flood at 512 MiB.

| Case | Target | Result |
|---|---|---|
| `gigabit`, 100% wet: steps per hour / `partner` | 5 | 4.73 (4.64 to 5.10): **missed** |
| The same: replicated / changed bytes | under 2% | 1.1% |
| `loopback`, a heavy kernel: time / direct call | at most 1.05 | 1.03 |
| `gigabit`, a kernel that writes random numbers: the same | at most 1.05 | 1.03 |

The roofline is two kernels per step. The 8 nodes share one memory bus, which their encoding, hashing
and applying use too; see [the journal](../decisions/shadows.md).

At commit `f865c10`, `bench/scripts/run_benchmark.py gigabit --wet 100 --systems tidemark-kernel,tidemark,partner`
gave a peak memory per node of 312 MiB with shadows and 219 MiB without. With `--size 128MiB`, shadows
reached 4.2 times `partner`. At 48 GB, the median machine used 47 to 49 s of processor time per run with shadows,
and 42 to 44 s without, including the start. A small call costs 32 ns (`tidemark-kernels`, on a busy machine).

## Both replication modes at commit 6b7e976

The method is that of [the series below](#48-gb-at-commit-ee4c87a), with one job at a time.

Seconds are the minimum / median / maximum of three runs, or one run. The other columns belong to the median run.

| `buffered` | Steps | Seconds | Steps per hour | Step p50 / p99, s |
|---|---|---|---|---|
| Tidemark, default mode | 600 | 797 | **2,710** | 1.28 / 2.06 |
| `partner` | 8 | 57 | 505 | 6.9 / 9.6 |
| Tidemark, `--replication replay` | 2,000 | 251 / 265 / 277 | **27,100** | 0.120 / 0.23 |
| The same, with one machine destroyed after step 600 | 2,000 | 291 | 24,700 | 0.115 / 0.35 |
| `periodic` | 2,000 | 228 / 246 / 256 | 29,300 | 0.063 / 3.7 |
| `halo` | 2,000 | 133 / 141 / 147 | 51,100 | 0.065 / 0.14 |

The first two rows ran on another set of machines. Every checksum but `partner`'s was compared with `halo`'s, and was
equal. The destroyed machine stalled the job for 19 s.

`staged` has two in-place stages, private arrays and three barriers per step, like a production solver. Its two
systems had equal checksums.

| `staged` | Steps | Seconds | Steps per hour | Step p50 / p99, s |
|---|---|---|---|---|
| Tidemark, `--replication replay` | 2,000 | 537 / 542 / 550 | **13,300** | 0.236 / 0.51 |
| `periodic` | 2,000 | 403 / 403 / 416 | 17,800 | 0.138 / 4.2 |

### Resources

One machine's figures in one run of `buffered`:

| | Default mode, 600 steps | `--replication replay`, 2,000 steps |
|---|---|---|
| Launch to the first step, s | 7.4 | 5.0 |
| Final read of the grid, s | 1.3 | 1.5 |
| Sent per step, with checkpoints, MB | 108 | 2.7 |
| Peak memory, for 750 MB of the grid, GB | 2.3 | 2.2 |
| Peak disk space for checkpoints and logs, GB | 2.5 | 4.7 |
| Checkpoints per rank, and the longest pause, s | 3, 0.72 | 3, 0.86 |

### 12 GB on 16 machines

The same command with 64 workers and `--size 12000MB`. Seconds from launch to exit, as above:

| Workload | Steps | Default | Alternative |
|---|---|---|---|
| `--scheme staged` | 60 | 103 / 112 / 113 | `--restart phases`: 103 / 110 / 113 |
| `--layout tiles` | 30 | 73 / 81 / 95 | `--replication replay`: 65 / 77 / 89 |
| `--layout columns` | 10 | 171 | `--replication replay`: 159 |

The machines became faster during the last two series, in which the default ran first.

## 48 GB at commit ee4c87a

The machines are four-core AMD EPYC virtual machines with 16 GiB, Linux 7.3 and OpenSSL 3.0. Their traffic passes
through tunnels that use their cores, with a round trip of about 2 ms. Link and processor speeds vary between
machines and runs. The code is that of commit `ee4c87a`, which precedes the [correctness fixes](restart-contract-cost.md#summary). Each machine ran

```sh
tidemark node --hosts $HOSTS --node-index $I --workers 256 --replication $MODE -- \
    tidemark-bench --size 48000MB --steps 1988 --scheme $SCHEME --plain
tidemark-baseline --hosts $HOSTS --node-index $I --workers 256 --system $SYSTEM \
    --size 48000MB --steps 1988 --scheme $SCHEME
```

The 12 warm-up steps make 2,000; shorter runs change `--steps` accordingly. The time runs from launch to exit. Three groups of 64 machines ran at the
same time, and the rows of one table come from one group.

Seconds are the minimum / median / maximum of three alternating runs, or one run. The other columns belong to the median
run. Every checksum of Tidemark equals that of `halo` or `periodic`.

| `buffered`, 600 steps | Seconds | Steps per hour | Step p50 / p99, s |
|---|---|---|---|
| Tidemark, `--replication diffs` | 662 | **3,260** | 1.03 / 1.94 |
| `partner`, only 8 steps | 44 | 650 | 4.9 / 5.8 |
| Tidemark, `--replication diffs`, `--layout tiles` | 1,715 | 1,260 | 2.2 / 6.8 |
| `halo`, `--layout tiles` | 50 | 43,600 | 0.071 / 0.13 |

| `buffered`, 2,000 steps | Seconds | Steps per hour | Step p50 / p99, s |
|---|---|---|---|
| Tidemark, `--replication replay` | 321 / 345 / 358 | **20,900** | 0.155 / 0.30 |
| `periodic` | 271 / 300 / 334 | 24,000 | 0.072 / 5.0 |
| `halo` | 151 | 47,700 | 0.071 / 0.13 |

If repeating up to 100 steps after a failure is acceptable, message passing with periodic checkpoints is faster than
either mode.

`staged` has two in-place stages, private arrays and three barriers per step, like a production solver.

| Third group | Steps | Seconds | Steps per hour | Step p50 / p99, s |
|---|---|---|---|---|
| `staged`, `--replication replay` | 600 | 187 | **11,500** | 0.267 / 0.52 |
| `staged`, `periodic` | 600 | 130 | 16,600 | 0.149 / 4.3 |
| `buffered`, `--replication replay`, one machine destroyed after step 500 | 2,000 | 353 | 20,400 | 0.136 / 0.53 |
| `buffered`, `--layout columns`, `--replication diffs` | 40 | 629 | 229 | 11.2 / 13.7 |
| `buffered`, `--layout columns`, `halo` | 40 | 28 | 5,200 | 0.27 / 0.51 |

The destroyed machine stalled the job for 23 s.

A page with several writers has larger diffs, which go to every machine that holds it, and are not
[predicted](../../docs/guide/prediction.md). Column strips are further bound by the node's one protocol thread, which handles a small diff
for nearly every row of every worker.

Ranges over eight machines in one run of `buffered`. The two times cover all runs.

| | Rows, `--replication diffs` | Rows, `--replication replay` | Columns, `--replication diffs` |
|---|---|---|---|
| Launch to the first step, s | 5.6 | 4.2 to 7.4 | 50 |
| Final read of the grid, s | 0.8 | 1.1 to 1.4 | 49 |
| Sent per step over the run, with checkpoints, MB | 66 to 83 | 2.2 to 3.1 | 220 to 370 |
| Sent per step at the end, MB | 61 to 79 | 1.3 to 2.3 | 190 to 330 |
| Peak memory, for 750 MB of the grid, GB | 2.2 to 2.8 | 2.0 to 2.6 | 8.6 to 10.2 |
| Peak disk space for checkpoints and logs, GB | 2.3 to 2.5 | 3.7 to 4.7 | 0.3 to 0.4 |
| Longest pause for a checkpoint, s | 0.7 to 1.3 | 0.6 to 0.9 | 0.2 to 0.3 |

With 8 nodes and 512 MiB on one idle 32-core machine, `--replication diffs` makes 0.85 to 0.86 times `partner`'s steps per hour:
a step takes 32 to 35 ms, against 27 to 29 for `partner` and 6 to 8 for `halo` and `periodic`. These figures are
from commit `693512f`, and its rates count only the timed steps. The command is
`bench/scripts/run_benchmark.py loopback --steps 600`. With `--predict-diffs never`, 40 steps at 750 MB take a four-core
machine 37 to 45 s of processor time; [the journal](processor-time.md) has the profile.
