# Where the time goes at full size

## Questions

Nodes on one machine share a memory bus, run at one speed and have no link. Only real machines can answer:

1. At 48 GB on 64 machines, which phase and which wait separate the job from its limit, and how much of that is the slowest machine?
2. Does a job with default settings form, run and recover with 1,024 workers and 192 GB, and on 1,000 one-core machines?
3. Do the waits on busy hosts come from waking idle processors, so that [polling](../decisions/idle-polling.md) would shorten them? That needs 32 machines, for some to have steal time.

## Method

Four-core AMD EPYC virtual machines with 16 GiB, which share their hosts with other tenants. Their traffic passes through tunnels that use their cores. Eight pairs had round trips of 1.4 to 3.4 ms
(median 1.8), and links of 57 to 199 MB/s (median 73). Speeds vary between machines and between groups of machines. The job is `tidemark-bench --plain --size 48000MB --steps 588` with 256 workers
on 64 machines, recorded as [bench/README.md](../../bench/README.md#where-the-time-goes) describes.

Every barrier makes all machines wait, so "half done", "90% done" and "last done" are sums over a phase's barriers. The rest of its seconds is the barriers' release.
The percentages are of all cores over the whole phase. `interrupt` and part of `system` are sending and receiving. The second table is what each machine's last rank did before it arrived;
`compute` includes the tracking of writes.

**The limit** is 600 x (kernel + 3.5 round trips) + 1.1 s, which `halo` needs to start and end. A release must reach its backup, and a barrier its root and back; the boundary rows can overlap with the kernel.

| Assumption | Kernel, ms | Limit, s |
|---|---|---|
| Every machine is as fast as the median one | 20.5 | 17 |
| The strips stay where they are, so the slowest rank's mean counts | 31.7 | 24 |

`halo` took 55 s, because a different machine is delayed in each step.

## Before the speed work

Commit `e713fc08`, one run: **132 s, 7.7 times the first limit and 2.4 times `halo`.**

64 machines, 132.1 s from the median launch to the last exit. Median processor time: 104 s. Peak memory: 2,722 MB.

| Phase | Seconds | Half done | 90% done | Last done | user % | system % | interrupt % | disk_wait % | steal % | idle % | Sent MB | Written MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | 10.0 | 3.2 | 4.6 | 5.1 | 5 | 18 | 3 | 0 | 6 | 68 | 621 | 0 |
| First steps | 7.3 | 2.8 | 4.2 | 6.6 | 10 | 13 | 1 | 0 | 5 | 71 | 79 | 0 |
| Other steps | 108.9 | 43.3 | 65.9 | 102.3 | 17 | 8 | 1 | 0 | 5 | 69 | 1,025 | 1,479 |
| Final read | 4.8 | 3.3 | 4.1 | 4.7 | 5 | 27 | 3 | 0 | 8 | 57 | 338 | 0 |
| Exit | 0.8 | 0.8 | 0.9 | 1.1 | 2 | 20 | 1 | 3 | 4 | 70 | 0 | 3 |
| Whole job | 131.8 | 53.4 | 79.7 | 119.8 | 15 | 10 | 1 | 0 | 5 | 68 | 2,095 | 1,516 |

| Phase | Machines | compute | fetch | replication | lock | condition | checkpoint |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | first 90% | 0.6 | 0.0 | 1.5 | 0.0 | 0.0 | 0.0 |
| Start-up | last | 0.4 | 0.1 | 3.5 | 0.0 | 0.0 | 0.0 |
| First steps | first 90% | 1.2 | 0.4 | 0.7 | 0.5 | 0.0 | 0.0 |
| First steps | last | 3.3 | 1.1 | 1.4 | 0.9 | 0.0 | 0.0 |
| Other steps | first 90% | 20.1 | 0.1 | 13.2 | 10.6 | 0.0 | 0.0 |
| Other steps | last | 54.7 | 0.3 | 24.6 | 22.7 | 0.0 | 0.0 |
| Final read | first 90% | 0.8 | 0.1 | 2.4 | 0.0 | 0.0 | 0.0 |
| Final read | last | 1.4 | 1.7 | 1.7 | 0.0 | 0.0 | 0.0 |

| Machine | Last, % of barriers | Median compute ms | steal % |
| --- | --- | --- | --- |
| 43 | 20 | 54.4 | 25 |
| 19 | 16 | 46.0 | 16 |
| 48 | 12 | 42.3 | 20 |
| 21 | 12 | 47.6 | 19 |
| 53 | 6 | 31.9 | 12 |
| Median | | 32.4 | |

| Request | Count | Median ms | p99 ms |
| --- | --- | --- | --- |
| fetch | 261,504 | 0.02 | 8.19 |
| replication | 463,843 | 5.79 | 27.55 |
| lock | 307,200 | 5.79 | 35.73 |
| checkpoint | 256 | 23.17 | 71.47 |
| barrier | 154,368 | 110.22 | 480.77 |

The machines mostly waited, and for the tail: it took 36 s from 90% to the last in the steps, and the last machines had 12 to 25% steal time. No fault occurred.
The last machine spent as long in its five requests per step as in computing. Start and end took 16 s, against 1.1 s for `halo`. That selected the work:
fewer [round trips](../decisions/round-trips.md) and wake-ups, no copy after the computation, and no transfer of the grid at the start or the end.

With `--exclusive-pages` the median step was 141 instead of 177 ms. But 71 healthy ranks restarted in the final read, which took 45 s.
