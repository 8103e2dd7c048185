# A run on 1,000 machines

## Problem

The simulator counts messages, but cannot show that a job forms, scales and recovers on 1,000 real
machines. This is the `thousand` setting, run once on commit 7fbd7ca. That commit precedes
[copies during the run](../decisions/recovery.md), so later recovery code has not run at this size. The sections
from [What an epoch cost](#what-an-epoch-cost) on describe what was done about its misses.

## Method

One-core virtual machines with 4 workers and 4 MiB of the flood grid each, default settings (managed
etcd, two replicas, a 2 s failure timeout), no spare, and `ulimit -n 1024`. Links are tunnels that use
the machines' cores, and processors differ by up to a factor of 2.

    tidemark node --hosts ... --node-index I --workers 4000 --report FILE -- \
        tidemark-bench --size 4000MiB --steps 2000 --progress 100

Near step 1,580, node 417 was paused for 6 s. Near step 1,850, the machine of node 700 was destroyed.

## Result

| Target | Measured | Met |
|---|---|---|
| The checksum | `9209533bb09a02ca`, as from `tidemark-baseline --system halo` with 80 workers. All 999 surviving nodes exited with status 0 | Yes |
| Start within 60 s | The first epoch 5.8 s after the first node's start, and the line `step 0` after at most 7.2 s | Yes |
| Step time at most 2x that at 16 machines | Medians: 1.40x and 1.51x | Yes |
| Busiest node at most 4x the median | Messages sent 1.23x, received 1.28x; CPU 1.74x, and 2.06x for the node process alone | Yes |
| 1,024 open files | 45 connections on the median node, 243 at most | Yes |
| No cascade of suspicions | Two evictions, of nodes 417 and 700. Only their 8 ranks restarted | Yes |
| Longest step: timeout + 1 s + one shard's copy, about 3.05 s | 3.63 s | **No** |
| One stall per fault | One at each eviction, and another of about 1.2 s when node 417 rejoined | Not for a machine that returns |
| An empty saved barrier in 12 round trips | Median 11.9, mean 12.5 | Within the error of the round trip |

### Weak scaling

Each row is one run. The smaller ones have 150 steps and no faults. Pairs are the median and the
busiest node. Messages and bytes are per step, from the report's `steady_state`.

| Machines | p50, ms | p99, ms | Maximum, ms | Steps per hour | Messages sent | Replication, kB | Coherence, kB | Connections | CPU per step, ms |
|---|---|---|---|---|---|---|---|---|---|
| 16 | 67 | 205 | 222 | 49,300 | 73, 85 | 684, 817 | 18, 29 | 21, 32 | 17, 20 |
| 16 | 72 | 214 | 221 | 46,400 | 75, 81 | 684, 817 | 19, 29 | 24, 33 | 17, 22 |
| 64 | 77 | 224 | 278 | 41,800 | 70, 82 | 644, 813 | 34, 58 | 25, 95 | 14, 22 |
| 256 | 81 | 224 | 252 | 39,900 | 69, 82 | 604, 817 | 53, 144 | 32, 202 | 16, 24 |
| 1,000 | 101 | 287 | 3,631 | 31,500 | 68, 82 | 675, 822 | 107, 508 | 45, 243 | 14, 24 |

CPU is the whole run's, start-up included, divided by the steps and the 12 warm-up steps. It excludes
the tunnels. At 1,000 machines the totals were 27.6 s and 48.2 s (node 0), 140,004 and 171,813 messages
sent, and 35 MB and 48 MB of peak memory.

Two trends were not profiled. Coherence bytes per node grow with the job, by 6x on the median node and
17x on the busiest. And 100 steps took 9 to 11 s between steps 100 and 600, but 11 to 12 s between steps
600 and 1,500, before any fault.

### Recovery

Seconds. The epochs' durations are the medians of the nodes' `recovery_seconds`.

| Event | Detection | Epoch that copies | Epoch after the copy | Sum |
|---|---|---|---|---|
| Node 417 paused | 2.02 | 0.68 | 0.62 | 3.32 |
| Node 417 rejoins | | 0.59 | 0.56 | 1.15 |
| Node 700 destroyed | 2.02 | 0.70 | 0.61 | 3.33 |

The solver reports only the longest step of the run, so it is unknown which fault caused the 3.63 s.
An epoch takes about 0.6 s at this size even when it copies nothing, and a recovery needs two. That
alone exceeds the 1 s that the bound allows. The cost of an epoch was not profiled.

### Barrier

`tidemark-latency barrier` on the 999 remaining machines, with one worker each and 300 samples: p50
20.9 ms, mean 21.9 ms, p99 41.4 ms, maximum 64.3 ms.

The round trip was 1.75 ms: the median over 80 pairs of machines of the median time of a refused TCP
connection. Pairs ranged from 0.8 to 6.2 ms. It was measured while the job was starting, which can
only have lengthened it, so the count of round trips may be too low.

## What an epoch cost

The suspects were the configuration's size, the store and the depth of the tree. A local run of 250
nodes and 1,000 workers showed another: the busiest node had sent 5.4 MB of recovery traffic, and the
median one 2 kB. Every epoch sent the whole home map down the tree, and the benchmark's map has about
17 runs per worker: 335 kB there, and presumably four times that at 4,000 workers. Each inner node
copied, encoded and sent it eight times, on the bulk lane.

| Cost | Change |
|---|---|
| The home map, in every epoch | It counts its moves. A child reports its count, and gets the runs only if it differs |
| The configuration: 84 kB at 4,000 workers, to every tree neighbour | A delta from the previous record; the whole record only for a node that lacks that one |
| Two tables with an entry per member, per node and epoch: 800 MB in all at 10,000 nodes | Tree positions by binary search |
| Lock managers were hashed over the members, so an eviction moved about half of them | Hashed over the ranks |

The first three were measured together, on 256 machines with 1,024 workers: 150 steps with one pause,
old and new code alternately. Times are seconds, and an epoch's is the median of the nodes.

| | Before (`b557c46`) | After (`97483a3`) |
|---|---|---|
| The epoch that copies | 0.36, 0.20, 0.19 | 0.040, 0.038, 0.045 |
| The epoch after it | 0.31, 0.24, 0.36 | 0.029, 0.036, 0.046 |
| Longest step | 2.82, 2.43, 2.66 | 2.24, 2.16, 2.19 |
| Recovery bytes of the busiest node | 5.5 MB | 0.7 to 0.8 MB |

With 16 machines an epoch took 0.014 and 0.020 s. In the simulator, both epochs together take 23, 31
and 40 consecutive messages at 16, 256 and 1,000 nodes, which suggests about 0.06 s per epoch at 1,000.
That is an estimate. A node that joins still gets the whole map and record: 0.15 s for that epoch.

## 1,008 nodes on 12 machines

One later run had 84 nodes on each of 12 machines with 8 cores, 4,032 workers, 1,000 MiB, managed etcd and
`--restart phases`. Ten nodes share a core, so any processor time that grows with the job counts tenfold. The
median step took 0.76 s.

| Event | Epochs at node 0, s | Longest step, s | Above the median, s |
|---|---|---|---|
| A node is paused | 0.15, 0.17, 0.15 | 3.04 | 2.28 |
| It rejoins | 0.38, 0.22 | 1.17 | 0.41 |
| A node is killed | 0.25, 0.30, 0.27 | 1.58 | 0.82 |

An epoch took 0.6 s on 1,000 cores before the changes above, and 0.15 s on 96 now. A profile of one machine's nodes
during the recovery has no function of membership or planning above 1%. The fitting of diff predictors, which does not
depend on the size of the job, took 30%.

A second run, with one worker per node and automatic restart, never finished a step. Five seconds after its first
epoch, connections to one machine stalled, also those between ring neighbours. That machine's nodes were evicted one
per epoch, and 70 s later the machine that was profiled was still busy with TLS handshakes. Why that machine's links
stalled was not found. The run had the first version of the [link check](../decisions/failure-detection.md).

## What the simulated counts found

| Case, on the busiest node | Before | After | Change |
|---|---|---|---|
| Bytes of a stencil step, 10,000 nodes | 165,271 | 6,374 | The barrier carried an update count for every node to the root and back. Counts now stop at the lowest common ancestor |
| Messages of a recovery with a page that all write, 1,000 nodes | 6,076 | 113 | Every writer replayed to the page's home. The writes now merge up the tree and go down to the home alone |

**Not fixed.** Combined pages are soft state, so after each epoch such a page's home serves every node
until the page is combined again: 5,502 messages in the first step at 1,000 nodes. Restoring the pages
needs another pass over the tree in every recovery, and they cannot be combined while shards are copied.

The growth of coherence bytes in the table above fits the benchmark's counters: 16 bytes per worker in
combined pages, whose diffs reach every node. The limit of 32 combined pages bounds it.

## The drift of the step time

The run of 2,000 steps on 256 machines sampled each machine every 10 s.

| Steps, about | 100 steps, s | Sent per step, kB | Busy per step, ms | Stolen per step on the worst machine, ms |
|---|---|---|---|---|
| 100 | 10.5 | 692 | 46 | 13 |
| 200 to 500 | 13.7 to 15.4 | 728 to 791 | 51 to 55 | 41 to 57 |
| 500 to 900 | 11.3 to 11.4 | 792 to 810 | 49 | 14 |
| 1,500 to 2,000 | 11.2 to 12.0 | 790 to 837 | 49 to 53 | 13 to 27 |

The bytes grow by 16% in the first 500 steps and then stay, probably because the flood's changes
compress less as waves spread. The node's CPU time stays at 10 ms per step, so no table is growing. The
slow periods coincide with time that the hypervisor took from the worst machine.

## Memory across failures

`bench/run_failures.py --groups memory`: after 50 failures, nodes had grown by 20 to 194%, from 41 MiB.
No protocol state had leaked. There were two causes, which were fixed and measured together:

- The heap never shrinks, so that each step reuses its buffers, and so it kept the buffers of shard
  copies. It is now trimmed 1 s after an epoch that copies nothing. `malloc_trim` leaves the top of
  every arena but the first, so a node uses one arena. That cost no time: median steps of 29.3 to 30.8 ms
  against 30.2 to 30.9 ms, in three alternating runs of 4 nodes and 256 MiB.
- Replicas get whole huge pages, but only their own pages were freed when they left a node.

Afterwards nodes changed by -0.8 to +4.2%, and by -6.3 to +1.4% in a second run. Workers step between 17 and 19 MiB in both directions, with
or without these fixes; that one huge page was not located.

## Open files of the launcher

| Option | Outcome |
|---|---|
| One pipe for the output of all nodes | Not built: lines above 4 KiB interleave, and 1,000 port reservations alone nearly reach the limit |
| A tree of agents that start ssh themselves | Not built: hosts would need credentials for each other, and an agent's machine would matter to others |
| Relay processes on the launcher's machine, each with up to 198 nodes | Chosen. They run the supervisor's own classes for local and remote nodes |

`tidemark run --nodes 1000 -- true` ended with status 0 and 1,000 reports under `ulimit -n 1024`. Remote
nodes behind relays are tested with 40 nodes and a stand-in for ssh.
