# Benchmarks before automatic restart

This was a page of the manual. [docs/design/performance.md](../../docs/design/performance.md) has the current figures.

Latencies, five other workloads, and the scaling of locks and hot pages. [performance.md](earlier-performance.md)
has the flood benchmark; [bench/README.md](../../bench/README.md) describes the programs. All machines are
AMD EPYC virtual machines. Traffic between machines passes through tunnels that use their cores, with a
round trip of about 2 ms, and processor speeds differ by up to a factor of 2. Unless stated, figures
are from commit `19ba028` with the change of `fe9a781`.

## Single operations

`bench/scripts/run_latency.py`: 4 nodes with one worker each on an idle 8-core machine, median of 3 runs. A
round trip is the blocking TCP ping-pong that precedes each run, and ratios are taken within a run. On
loopback it varied from 88 to 115 us. With two cores per worker, as here, workers and nodes poll
instead of sleeping for 20 ms after a lock request.

| Operation | Loopback, us | Round trips | 1 ms link, us | Round trips | Target in round trips |
|---|---|---|---|---|---|
| TCP ping-pong | 100 | 1 | 1,006 | 1 | |
| Small release | 42 | 0.48 | 1,136 | 1.16 | 1.5 at 1 ms: met |
| The same, on a page that another node writes | 62 | 0.60 | 1,176 | 1.20 | 1.5 at 1 ms: met |
| Uncontended acquire, last held by this worker | 37 | 0.42 | 1,082 | 1.13 | |
| The same, last held on another node | 63 | 0.69 | 1,126 | 1.10 | |
| Remote fault | 73 | 0.74 | 1,166 | 1.12 | 1.5 at 1 ms: met |
| First write to a page after a release | 8 | 0.08 | 59 | 0.06 | |
| Contended handover with a counter increment | 126 | 1.11 | 1,685 | 1.64 | 3 on loopback, 2 at 1 ms: met |
| Empty barrier | 113 | 1.29 | 2,239 | 2.14 | |
| Small critical section, no strip | 95 | 1.08 | 2,298 | 2.21 | |
| The same, after committing a 1 MiB strip | 173 | 1.50 | 2,268 | 2.23 | |
| The same, after a 16 MiB strip | 237 | 2.69 | 2,527 | 2.61 | |
| The same, after a 128 MiB strip | 683 | 6.84 | 3,982 | 3.81 | Independent of the strip: **missed** |

The timed section directly follows the release that commits the strip. Its acquire waits while the
backup's event loop queues the strip's diffs for applying, about 3 us per MiB, and it shares the
machine with the threads that apply them.

## Other workloads

`bench/scripts/run_breadth.py --runs 1`, three times, at commit `991dc29`: 8 nodes with one worker each on the
loopback of an idle 32-core machine (3,150 to 3,785 MB/s, round trip 78 to 91 us). Each cell is the
median for C / C++.

| Workload | 2 MiB: step, ms | Step / roofline | 256 MiB: step, ms | Step / roofline |
|---|---|---|---|---|
| `stencil` | 1.3 / 1.2 | 2.4 / 2.1 | 25 / 24 | 11 / 12 |
| `transpose` | 3.5 / 3.4 | 9.4 / 9.8 | 104 / 93 | 10 / 10 |
| `table` | 2.1 / 2.0 | 3.9 / 3.6 | 20 / 20 | 1.4 / 1.4 |
| `records` | 24 / 23 | 2.6 / 2.7 | 29 / 28 | 3.3 / 3.2 |
| `sparse` | 2.6 / 2.7 | 10 / 10 | 175 / 184 | 350 / 350 |

Sparse random writes are the worst case: each costs a write fault, and each holder of the page copies
all of it. The busiest node sends 2.0 MB per step for 197 kB of changes. Start-up takes 28 to 38 ms. The
first touch of 256 MiB, saved, takes 78 to 177 ms, against 17 to 44 ms on threads.

## A hot page

`tidemark-scale hot-page --writers N` on two-core machines with up to 16 workers each, median of 3 runs.
Every worker reads the page in every step.

| Machines | Workers | Writers | First read after the barrier, p50 / p99, ns | Step, ms | Messages per step, median / busiest node |
|---|---|---|---|---|---|
| 16 | 256 | 2 | 40 / 100 | 19 | 33 / 41 |
| 16 | 256 | 256 | 40 / 100 | 21 | 57 / 67 |
| 64 | 1,000 | 2 | 40 / 100 | 27 | 33 / 41 |
| 64 | 1,000 | 1,000 | 40 / 100 | 27 | 56 / 70 |

The page arrives with the barrier, and no node fetched it in the steady state. Both targets are met:
at most twice the latency with two writers, and at most logarithmic growth of the home's messages.

## Lock throughput

`tidemark-scale locks --seconds 8 --locks N [--zipf 1]` on two-core machines with 2 workers each:
minimum / median / maximum of 3 runs. Each lock protects a counter, and 64 counters share a page.

| Operations per second | 4 machines | 16 machines | 64 machines | Target |
|---|---|---|---|---|
| 4,096 locks, uniform | 1,166 / 1,498 / 1,502 | 3,694 / 3,808 / 3,859 | 12,466 / 12,808 / 13,821 | Grows with the nodes: met |
| 4,096 locks, Zipf | 1,086 / 1,204 / 1,207 | 1,883 / 1,981 / 2,036 | 1,869 / 1,938 / 2,077 | Grows with the nodes: **missed** beyond 16 |
| One lock | 265 / 271 / 272 | 254 / 264 / 323 | 217 / 230 / 250 | Constant handover cost: 3.7, 3.8 and 4.3 ms |

Under Zipf's law the first lock gets 11.2% of the operations, so the total cannot exceed 8.9 times the
rate of one lock: 2,050 per second on 64 machines. With one lock on 64 machines, a worker completes
only about 14 operations, of which the first faults and opens connections.

No waiter starved: with one lock, the slowest worker completed at least 89% of the mean operation
count. The longest wait was 1.8 s, on 64 machines, where one pass through the queue takes 1.4 s.

## Memory growth

The cases of `bench/scripts/run_scale.py --groups memory`: 4 nodes and 8 workers on loopback, one run each,
for the process that grew most. The target is at most 5%.

| `tidemark-scale memory` | Samples after | Worker | Node | Target |
|---|---|---|---|---|
| `steps` | 200 and 20,000 steps | 2.2% | 1.9% | Met |
| `locks` | 10,000 and 1,000,000 lock operations | 0.8% | 2.0% | Met |
| `idle`: with idle workers | The same | 1.6% | 2.0% | Met |
| `new-locks`: ever-new lock IDs | The same | 0.8% | 1.6% | Met |

## Snapshots

See [the cost of snapshots](../../docs/guide/snapshots.md#cost).
