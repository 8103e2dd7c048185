# Scaling before automatic restart

This was a page of the manual. [docs/design/performance.md](../../docs/design/performance.md) has the current figures.

A node talks to its backups, to the homes of the pages and the managers of the locks that it uses,
and to its neighbours in a ring and in two trees. The barrier's tree has one level for up to 72 nodes, and
a fan-out of 32 beyond; the tree of membership has a fan-out of 8.

## Real machines

One-core AMD EPYC virtual machines, each with 4 workers and 4 MiB of the [flood](../../docs/guide/flood.md) grid, under
`ulimit -n 1024`. Their traffic passes through tunnels that use their cores, and their processors
differ by up to a factor of 2.

```sh
tidemark node --hosts $HOSTS --node-index $I --workers 4000 -- tidemark-bench --size 4000MiB --steps 2000
```

### Step time

At commit `7fbd7ca`. One run per size, and two at 16 machines. The largest had 2,000 steps, with one
paused and one destroyed machine; only those two were evicted, and its checksum matched. The others
had 150 steps, and their checksums were not compared.

| Machines | Step p50, ms | Step p99, ms | Messages sent per step, median / busiest node |
|---|---|---|---|
| 16 | 67 and 72 | 205 and 214 | 73 / 85 |
| 64 | 77 | 224 | 70 / 82 |
| 256 | 81 | 224 | 69 / 82 |
| 1,000 | 101 | 287 | 68 / 82 |

The 1,000-machine job started in 7 s. Its busiest node used 1.7 times the CPU of the median one.

### Recovery

The target for the longest step is about 3.05 s: the failure timeout, 1 s, and the copy of one shard.
A recovery has two epochs. At commit `97483a3`; every checksum matched the serial kernel's.

| Machines | Steps | Faults | Step p50, ms | One epoch, s | Longest step, s |
|---|---|---|---|---|---|
| 16 | 150 | A pause | 73 | 0.01 to 0.02 | 2.22 |
| 256 | 150, three runs | A pause | 94 to 106 | 0.03 to 0.05 | 2.16, 2.19, 2.24 |
| 256 | 2,000 | A pause, and a destroyed machine | 104 | 0.04 to 0.07 | 2.28 and 2.48 |

The return of the paused machine made no step longer than 0.45 s. This recovery code has not run on
1,000 machines; the code of commit `7fbd7ca` took 3.6 s there.

## Simulated nodes

The simulator runs the production protocol with one worker per node and two replicas, and checks
what the workers read. It counts the messages that each node sends and receives, and their encoded
bytes. Heartbeats, failure detection and the membership store are not counted.

```sh
build/bin/tidemark-simulate-scaling | tee scaling.csv | bench/scripts/plot_scaling.py scaling.png   # 5 minutes, 7 GB
```

![Simulated messages and bytes of the median and the busiest node, from 16 to 10,000 nodes](scaling.png)

Each cell is the median / the busiest node. Hops are consecutive messages.

| Case | Unit | 16 nodes | 1,000 | 10,000 |
|---|---|---|---|---|
| An empty barrier | Messages | 6 / 34 | 6 / 70 | 6 / 70 |
| | Bytes | 348 / 1,860 | 348 / 3,804 | 348 / 3,804 |
| | Hops | 4 | 6 | 8 |
| A stencil step | Messages | 52 / 80 | 52 / 116 | 52 / 116 |
| | Bytes | 4,460 / 6,308 | 4,459 / 9,565 | 4,459 / 9,851 |
| | Hops | 15 | 17 | 19 |
| A step in which all write one page | Messages | 10 / 38 | 10 / 74 | 10 / 74 |
| | Bytes | 813 / 3,737 | 1,797 / 63,835 | 2,837 / 319,855 |
| | Hops | 6 | 8 | 10 |
| A recovery of the stencil | Messages | 19 / 152 | 19 / 333 | 19 / 333 |
| | Bytes | 1,170 / 10,010 | 1,170 / 21,197 | 1,170 / 21,197 |
| | Hops | 17 | 27 | 35 |
| A recovery when all write one page | Messages | 19 / 204 | 18 / 427 | 18 / 417 |
| | Hops | 19 | 29 | 39 |
| The step after that recovery | Messages | 10 / 36 | 10 / 78 | 10 / 78 |

- In a stencil step, a rank reads its neighbours' pages, writes its own, updates two counters under
  locks, and waits at the barrier.
- The bytes for a page that all write grow with the writers, until their writes cover the page:
  up to 25 bytes per written byte and child in the tree.
- **Such a page is served by its home alone until the first barrier after its first writes,** and
  again after every 1,024 barriers. In the first step, the home exchanges about eight messages with
  every node. With fewer than eight writes between barriers, it takes a second barrier. The page stays
  combined across recoveries. A page that all nodes only read costs its home one fetch per node and
  epoch.
- Every node stores the configuration (21 bytes per worker when encoded) and the home map (20 bytes per
  run of moved pages). Only a node that joins receives them whole.

## Memory across failures

`bench/scripts/run_failures.py --groups memory` runs the benchmark on 12 nodes of one machine, through 15 node
crashes, 15 pauses with eviction and 20 worker kills. In one run, nodes changed by -7 to +1%
from about 41 MiB, and ten workers by -2 to +1% from about 17 MiB. The other two started with 2 MiB of
unused read-ahead, which the first failure freed (-11%). A restarted worker can hold as much until the
next epoch. The figures exclude staging memory.

`--report` has each node's `live_interval_count`, `live_notice_count`, `live_diff_count` and
`live_lock_count` at the end of the job. [benchmarks.md](earlier-benchmarks.md) has the memory of long runs.

## Returning machines

`bench/scripts/run_failures.py --groups return,uneven`, on 4 nodes of one busy machine, three runs: a node that
woke or was added took a rank, and the job then ran at 99 to 117% of its earlier speed. A rank with 100
times the work of the others did not move. [slow-machines.md](../../docs/guide/slow-machines.md) has repeated pauses.

## Launching

`tidemark run` needs four open files per node. If the limit is too low for that, it divides the nodes
among relay processes, on this machine and for ssh alike. A limit of 1,024 suffices for any job.

[journal/measurements/thousand-machines.md](thousand-machines.md) has the bottlenecks that were removed.
