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

## After the speed work

Commit `ad294346`, on other machines, with round trips of 1.8 ms and links of 170 MB/s, but slower processors: `halo` took 62 to 88 s, and its slowest rank computed for 47 to 78 ms per step.
The second limit is therefore 33 s or more here. The median of three runs: **107 s, 3.2 times that limit and 1.7 times `halo`.**

64 machines, 107.4 s from the median launch to the last exit. Median processor time: 185 s. Peak memory: 1,563 MB.

| Phase | Seconds | Half done | 90% done | Last done | user % | system % | interrupt % | disk_wait % | steal % | idle % | Sent MB | Written MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | 2.4 | 2.2 | 2.2 | 2.3 | 5 | 9 | 1 | 0 | 2 | 82 | 10 | 0 |
| First steps | 5.1 | 2.2 | 2.9 | 4.4 | 15 | 16 | 1 | 0 | 2 | 66 | 34 | 0 |
| Other steps | 96.8 | 47.4 | 65.8 | 89.8 | 22 | 16 | 2 | 0 | 2 | 59 | 1,344 | 1,969 |
| Final read | 1.9 | 0.3 | 0.8 | 1.8 | 5 | 16 | 2 | 0 | 4 | 73 | 12 | 0 |
| Exit | 0.8 | 0.8 | 0.9 | 1.1 | 5 | 24 | 2 | 3 | 3 | 63 | 21 | 3 |
| Whole job | 107.1 | 52.8 | 72.5 | 99.5 | 20 | 16 | 2 | 0 | 2 | 60 | 1,429 | 1,983 |

| Phase | Machines | compute | fetch | replication | lock | condition | checkpoint |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | first 90% | 0.2 | 0.2 | 0.1 | 0.0 | 0.0 | 0.0 |
| Start-up | last | 0.3 | 0.2 | 0.2 | 0.0 | 0.0 | 0.0 |
| First steps | first 90% | 1.5 | 0.2 | 0.3 | 0.2 | 0.0 | 0.0 |
| First steps | last | 3.2 | 0.6 | 0.4 | 0.2 | 0.0 | 0.0 |
| Other steps | first 90% | 34.0 | 0.0 | 7.2 | 6.0 | 0.0 | 0.6 |
| Other steps | last | 63.6 | 0.0 | 13.5 | 11.6 | 0.0 | 0.9 |
| Final read | first 90% | 0.3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| Final read | last | 1.7 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 |

| Machine | Last, % of barriers | Median compute ms | steal % |
| --- | --- | --- | --- |
| 63 | 17 | 91.8 | 10 |
| 44 | 12 | 80.7 | 9 |
| 12 | 11 | 79.7 | 6 |
| 4 | 10 | 88.3 | 4 |
| 29 | 7 | 82.8 | 8 |
| Median | | 54.9 | |

| Request | Count | Median ms | p99 ms |
| --- | --- | --- | --- |
| fetch | 143,357 | 0.01 | 6.32 |
| replication | 463,717 | 2.90 | 16.38 |
| lock | 307,200 | 3.16 | 21.25 |
| checkpoint | 512 | 92.68 | 808.56 |
| barrier | 154,368 | 77.94 | 339.96 |

Start and end fell from 16 to 5 s, and the median request from 5.8 to 3 ms. A run between these two, on a third group, took 31 s for 200 steps against `halo`'s 18.
The groups differ, so only the ratios to `halo` compare. No change but [polling](../decisions/idle-polling.md) was timed alone on real machines.

The last machines now mostly compute. They have 4 to 10% steal time and compute 1.5 times as long as the median one. Their strips have equal numbers of wet cells; whether machine 63 has more work in its dry ones was not measured.

## 1,024 workers and 192 GB

The same commit on 256 machines, one run. `halo` took 95 s, and its slowest rank computed for 69 ms per step, which gives a limit of 46 s.

256 machines, 155.7 s from the median launch to the last exit. Median processor time: 212 s. Peak memory: 1,564 MB.

| Phase | Seconds | Half done | 90% done | Last done | user % | system % | interrupt % | disk_wait % | steal % | idle % | Sent MB | Written MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | 3.9 | 3.3 | 3.4 | 3.6 | 3 | 8 | 1 | 1 | 2 | 85 | 13 | 0 |
| First steps | 6.5 | 2.9 | 3.7 | 6.1 | 13 | 20 | 1 | 0 | 2 | 64 | 57 | 0 |
| Other steps | 142.3 | 51.1 | 68.4 | 129.6 | 16 | 13 | 2 | 0 | 2 | 67 | 2,168 | 3,064 |
| Final read | 1.4 | 0.3 | 0.8 | 1.2 | 6 | 20 | 1 | 0 | 1 | 72 | 12 | 0 |
| Exit | 1.2 | 1.2 | 1.3 | 1.5 | 5 | 26 | 3 | 3 | 3 | 60 | 42 | 3 |
| Whole job | 155.4 | 58.9 | 77.8 | 142.0 | 15 | 13 | 2 | 0 | 2 | 68 | 2,299 | 3,162 |

| Phase | Machines | compute | fetch | replication | lock | condition | checkpoint |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | first 90% | 0.2 | 0.7 | 0.2 | 0.0 | 0.0 | 0.1 |
| Start-up | last | 0.6 | 0.7 | 0.1 | 0.0 | 0.0 | 0.0 |
| First steps | first 90% | 2.1 | 0.2 | 0.3 | 0.2 | 0.0 | 0.0 |
| First steps | last | 4.6 | 0.6 | 0.5 | 0.4 | 0.0 | 0.0 |
| Other steps | first 90% | 37.6 | 0.0 | 6.9 | 5.9 | 0.0 | 0.7 |
| Other steps | last | 89.0 | 0.0 | 18.7 | 19.5 | 0.0 | 2.0 |
| Final read | first 90% | 0.3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| Final read | last | 1.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

| Machine | Last, % of barriers | Median compute ms | steal % |
| --- | --- | --- | --- |
| 47 | 19 | 82.3 | 22 |
| 158 | 7 | 95.0 | 10 |
| 160 | 7 | 84.1 | 10 |
| 1 | 6 | 100.3 | 5 |
| 82 | 5 | 77.3 | 13 |
| Median | | 63.2 | |

| Request | Count | Median ms | p99 ms |
| --- | --- | --- | --- |
| fetch | 730,407 | 0.01 | 6.32 |
| replication | 1,851,934 | 3.16 | 16.38 |
| lock | 1,228,800 | 3.44 | 21.25 |
| checkpoint | 2,048 | 339.96 | 1048.58 |
| barrier | 617,472 | 131.07 | 571.74 |

The typical machine is about as fast as among 64, and the tail is 2.5 times as long: the slowest of more machines is slower.

## 500 machines of one core

A cluster of 1,000 was not available. Commit `a734c5a2` without polling, 2,000 workers, 2 GB, 120 steps, one run. `halo` took 10 s. One machine's record was lost with it in a later run.

499 machines, 45.6 s from the median launch to the last exit. Median processor time: 4 s. Peak memory: 164 MB.

| Phase | Seconds | Half done | 90% done | Last done | user % | system % | interrupt % | disk_wait % | steal % | idle % | Sent MB | Written MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | 10.2 | 8.0 | 8.2 | 8.7 | 6 | 10 | 2 | 0 | 3 | 79 | 14 | 0 |
| First steps | 8.8 | 1.5 | 2.5 | 7.5 | 6 | 10 | 2 | 0 | 3 | 79 | 11 | 0 |
| Other steps | 25.1 | 5.1 | 9.6 | 21.9 | 8 | 12 | 3 | 0 | 3 | 73 | 47 | 0 |
| Final read | 0.8 | 0.2 | 0.3 | 0.7 | 7 | 15 | 3 | 0 | 5 | 70 | 3 | 0 |
| Exit | 0.6 | 0.6 | 0.6 | 0.7 | 7 | 15 | 2 | 3 | 5 | 69 | 1 | 1 |
| Whole job | 45.5 | 15.4 | 21.2 | 39.5 | 7 | 11 | 2 | 0 | 3 | 76 | 76 | 1 |

| Phase | Machines | compute | fetch | replication | lock | condition | checkpoint |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | first 90% | 0.7 | 0.1 | 0.4 | 0.0 | 0.0 | 0.2 |
| Start-up | last | 0.1 | 0.1 | 0.8 | 0.0 | 0.0 | 0.4 |
| First steps | first 90% | 0.3 | 0.4 | 0.4 | 0.4 | 0.0 | 0.0 |
| First steps | last | 1.3 | 3.7 | 1.1 | 1.3 | 0.0 | 0.0 |
| Other steps | first 90% | 1.1 | 0.0 | 1.8 | 2.3 | 0.0 | 0.0 |
| Other steps | last | 7.1 | 0.1 | 6.0 | 8.7 | 0.0 | 0.0 |
| Final read | first 90% | 0.0 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 |
| Final read | last | 0.2 | 0.5 | 0.0 | 0.0 | 0.0 | 0.0 |

| Machine | Last, % of barriers | Median compute ms | steal % |
| --- | --- | --- | --- |
| 171 | 18 | 26.5 | 42 |
| 159 | 10 | 36.8 | 46 |
| 0 | 8 | 25.7 | 6 |
| 315 | 8 | 35.0 | 29 |
| 175 | 5 | 37.2 | 47 |
| Median | | 10.1 | |

| Request | Count | Median ms | p99 ms |
| --- | --- | --- | --- |
| fetch | 387,615 | 0.01 | 55.11 |
| replication | 746,977 | 4.47 | 38.97 |
| lock | 479,040 | 6.89 | 42.49 |
| checkpoint | 1,996 | 155.87 | 480.77 |
| barrier | 245,508 | 202.14 | 2286.96 |

Forming the job took 7 s, and the first step 3.5 s. In a run with polling, a healthy node was evicted after a connection timed out, and needed over 20 s to return. The checksum was right in all three runs.

Commit `ad294346` on 500 other machines, with more steal time, took 55 s against `halo`'s 16. Half of the machines had finished the other steps after 5.1 s, as before, but the last only after 33.7 s.
The last machine's fetches in the first steps fell from 3.7 to 0.9 s. No healthy node was evicted, nor in a second run with a pause and a destroyed machine. Both checksums equal `halo`'s.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| Saving before-images, hashing and protecting every written page. [Only exclusive pages avoid it](../decisions/exclusive-pages.md#why-it-cannot-be-the-default), and they can restart a healthy rank | The last machine computes for 64 s of the steps by default, and for 33 s with `--exclusive-pages` on another group. That job takes 69 s |
| Five sequential requests per step | 25 s on the last machine, and 7 s for the releases, against 3.8 s for 3.5 round trips |
| Every step waits for its slowest machine, and strips do not move | 24 s from 90% to the last at 64 machines, and 61 s at 256. `halo` is twice its limit for the same reason |
| Tiled arrays move their initial values to their homes | They start in 21 and 26 s. The last strip of columns peaks at 7.2 GB |
| Undeclared columns use one protocol thread | 12.4 s per step, and 14.8 GB |
