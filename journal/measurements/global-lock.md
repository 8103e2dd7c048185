# A global lock, shared pages and the slowest steps at full size

## Questions

Emulated networks explain only part of these times, so only 64 real machines with 48 GB can answer:

1. A step in which all 256 workers take one lock takes 3.0 to 4.6 s, and emulation explains 2.0 s. Where does the rest go, and what do early connections and early release leave of it?
2. Why do columns in ordinary regions need 40 s to start and 40 s for the final read, and does the page order shorten their steps as much as on one machine?
3. Where does the time of a snapshot and of a recovery go?
4. Are row strips as fast as with 98936ca6, and is memory flat over 2,000 steps?

With 1,000 nodes on 250 machines: does a step with the global lock take at most 2 round trips per node, how long does a snapshot take, and do the four nodes of a lost machine leave in one epoch?

## Method

Four-core virtual machines with 16 GiB, on shared hosts. Their traffic passes through tunnels that use their cores. Processor speeds vary by up to a factor of 3, and in the first group a sixth of the machines
had 20 to 35% steal time. Only runs on one group compare. The last group, which gave the figures unless noted, had round trips of 1.5 to 4.3 ms (median 3.1) and links of 46 to 180 MB/s (median 156) on eight pairs.

The job is `tidemark-bench --plain --size 48000MB` with 256 workers on 64 machines. "New" is e05edeee. Both versions ran the new benchmark program, since 98936ca6 has no `--global-counter`.
Every finished job had the checksum of `halo` or of a serial run, except that the first group's jobs with snapshots, a loss and columns, the two with and without snapshots on the second, and the compact columns
were only compared with each other, or not at all. [where-time-goes.md](where-time-goes.md) explains the tables.

## The global lock

40 steps, of which the first 12 are not in the medians and means. The runs alternated.

| | 98936ca6 | New | `halo`'s reduction, one run |
|---|---|---|---|
| Median step, s | 2.24, 2.61, 2.14 | **0.51, 0.52, 0.50** | 0.11 |
| Mean step, s | 2.26, 2.70, 2.22 | 0.67, 0.65, 0.65 | 0.12 |
| Longest of those steps, s | 2.95, 3.83, 3.15 | 1.73, 1.32, 1.68 | 0.19 |
| The first 12 steps, s | 36, 33, 36 | 19, 20, 22 | 2 |
| Launch to exit, s | 104, 115, 103 | 44, 44, 45 | 9 |

The required 1.8 s and the goal of 0.8 s are met. The first steps take longer than 1.8 s. On the second group, a job of 50 steps with two power losses had the right checksum, and a longest step of 7.4 s.

**The limit** of a step is the slowest rank's kernel (56 ms in `halo`), half a round trip per node, and 4 round trips for the ends and the barrier: **0.17 s**. With 1.1 s to start and end, that is 8 s for the job.

### Before: 13 times the limit

64 machines, 104.2 s from the median launch to the last exit. Median processor time: 53 s. Peak memory: 1,450 MB.

| Phase | Seconds | Half done | 90% done | Last done | user % | system % | interrupt % | disk_wait % | steal % | idle % | Sent MB | Written MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | 2.5 | 2.2 | 2.2 | 2.4 | 4 | 8 | 1 | 0 | 6 | 80 | 10 | 0 |
| First steps | 54.7 | 20.7 | 45.3 | 54.0 | 2 | 3 | 0 | 0 | 3 | 92 | 35 | 0 |
| Other steps | 44.5 | 15.9 | 35.7 | 44.0 | 2 | 3 | 0 | 0 | 3 | 92 | 27 | 0 |
| Final read | 1.6 | 0.4 | 0.8 | 1.4 | 5 | 18 | 1 | 0 | 6 | 70 | 9 | 0 |
| Exit | 0.6 | 0.6 | 0.8 | 1.0 | 4 | 27 | 2 | 0 | 9 | 57 | 24 | 0 |
| Whole job | 103.8 | 39.9 | 84.8 | 102.9 | 2 | 3 | 0 | 0 | 3 | 91 | 106 | 1 |

| Phase | Machines | compute | fetch | replication | lock | condition | checkpoint |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First steps | first 90% | 1.5 | 0.2 | 0.2 | 18.5 | 0.0 | 0.0 |
| First steps | last | 3.7 | 0.4 | 0.3 | 49.6 | 0.0 | 0.0 |
| Other steps | first 90% | 1.0 | 0.0 | 0.2 | 14.9 | 0.0 | 0.0 |
| Other steps | last | 3.5 | 0.0 | 0.4 | 40.1 | 0.0 | 0.0 |

| Machine | Last, % of barriers | Median compute ms | steal % |
| --- | --- | --- | --- |
| 25 | 25 | 77.1 | 10 |
| 15 | 15 | 90.7 | 4 |
| 0 | 10 | 77.2 | 17 |
| 10 | 10 | 92.1 | 10 |
| 40 | 10 | 102.6 | 20 |
| Median | | 44.7 | |

| Request | Count | Median ms | p99 ms |
| --- | --- | --- | --- |
| fetch | 139,618 | 0.01 | 6.32 |
| replication | 23,216 | 3.44 | 77.94 |
| lock | 10,240 | 808.56 | 3234.25 |
| checkpoint | 256 | 16.38 | 46.34 |
| barrier | 11,008 | 1359.83 | 3846.19 |

### After: 5.5 times the limit, and 3 times in the median step

64 machines, 43.7 s from the median launch to the last exit. Median processor time: 29 s. Peak memory: 1,497 MB.

| Phase | Seconds | Half done | 90% done | Last done | user % | system % | interrupt % | disk_wait % | steal % | idle % | Sent MB | Written MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | 3.8 | 3.2 | 3.4 | 3.4 | 3 | 8 | 1 | 0 | 7 | 82 | 10 | 0 |
| First steps | 24.3 | 10.2 | 20.1 | 23.9 | 3 | 5 | 0 | 0 | 2 | 89 | 34 | 0 |
| Other steps | 13.2 | 5.7 | 10.6 | 13.0 | 5 | 5 | 1 | 0 | 3 | 87 | 27 | 0 |
| Final read | 1.2 | 0.4 | 0.7 | 1.1 | 7 | 20 | 1 | 0 | 4 | 68 | 10 | 0 |
| Exit | 0.8 | 0.8 | 0.9 | 1.2 | 5 | 27 | 2 | 0 | 9 | 56 | 35 | 0 |
| Whole job | 43.4 | 20.4 | 35.7 | 42.6 | 4 | 6 | 1 | 0 | 3 | 86 | 114 | 1 |

| Phase | Machines | compute | fetch | replication | lock | condition | checkpoint |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First steps | first 90% | 1.4 | 0.2 | 0.2 | 8.0 | 0.0 | 0.0 |
| First steps | last | 3.4 | 0.4 | 0.4 | 19.7 | 0.0 | 0.0 |
| Other steps | first 90% | 0.9 | 0.0 | 0.2 | 4.4 | 0.0 | 0.0 |
| Other steps | last | 2.1 | 0.0 | 0.3 | 10.5 | 0.0 | 0.0 |

| Machine | Last, % of barriers | Median compute ms | steal % |
| --- | --- | --- | --- |
| 15 | 40 | 75.3 | 2 |
| 18 | 15 | 63.0 | 19 |
| 10 | 15 | 71.7 | 4 |
| 0 | 10 | 61.3 | 10 |
| 21 | 5 | 62.9 | 14 |
| Median | | 45.8 | |

| Request | Count | Median ms | p99 ms |
| --- | --- | --- | --- |
| fetch | 139,636 | 0.01 | 6.32 |
| replication | 23,299 | 3.44 | 71.47 |
| lock | 10,240 | 240.39 | 2719.67 |
| checkpoint | 256 | 15.02 | 77.94 |
| barrier | 11,008 | 339.96 | 3526.98 |

The machines wait for the lock, before and after. The queue spreads their arrivals evenly, so the tail is its end, and the machines that compute longest join it last.

### The part that emulation did not explain

Traces of the prototype on the first group showed two causes. Emulated nodes had neither.

- **Slow machines are on the chain.** An acknowledgement usually took 2 to 7 ms, but 10 to 50 ms on the machines with steal time. A node held the token for a median of 22 ms and a mean of 33 ms.
- **A critical section also commits its rank's strip.** The worker hashed it under the lock, for 0.5 to 10 ms, and its suffix was too large for an early release.

So the prototype only went from 2.74 to 2.08 s, and early connections alone gained nothing that one run could show (2.88 s). [early-release.md](../decisions/early-release.md) has each change.

### What stands in the way

- The critical sections: 256 times a median of 0.67 ms, in which the worker stages and commits. That is a third of the median step.
- Steps in which the workers try again to omit the diffs of their halo pages, and whose releases are therefore not early. This is inferred from their schedule. They are most of the first ten steps, and then 2 or 3 of every 128.

### 1,000 nodes: missed

Four nodes on each of 250 machines of two cores, 1,000 workers, 4 GB, a median round trip of 1.7 ms, one run each. "New" is f98d2d7d. The target of 2 round trips per node is 3.4 s.

| | Steps, s |
|---|---|
| 98936ca6 | 78 for the first two, then 22 and 28 |
| New | 38, 21, 16, 14, 14, 12 and 9.5 |

A job of 22 steps had not ended at its timeout of 200 s, and had no log of its steps. **The steady state is thus unmeasured,** and that job shows that the mean of 22 steps is above 8.8 s, unless it hung.
In the job of 7 steps, a size limit refused 5.7 of a node's 7 releases, and 0.8 were early. The counter's page was not yet combined, and a node made 10 remote fetches per step. So these handovers still waited
for a commit. The cost of timestamps of 1,000 nodes in each grant was not measured.

## Rows

200 steps, alternating. `halo` took 27 s.

| | 98936ca6 | New |
|---|---|---|
| Launch to exit, s | 40.4, 37.3, 37.9 | 38.3, 35.0, 39.2 |
| Median step, s | 0.153, 0.148, 0.147 | 0.146, 0.136, 0.158 |

**2,000 steps** took 385 s, against `halo`'s 231 s. The median step took 0.17 s, the slowest 1% 0.44 s and more, and the longest 0.96 s. The job wrote a trace, which grows with the steps.

| Fall of available memory, MB | Step 200 | Step 1,000 | Step 2,000 |
|---|---|---|---|
| Median machine | 840 | 846 | 861 |
| Largest | 909 | 926 | 1,047 |

The median machine's peaks in the four quarters of the job were 875, 898, 909 and 912 MB.

On one idle machine of 32 cores, with 512 MiB, 4 nodes and 16 workers, four alternating runs of 98936ca6 and 441774dd took these seconds: rows 2.29 to 2.49 and 2.35 to 2.46, tiled tiles 4.26 to 4.90 and 4.69 to 4.88,
and ordinary tiles 23.7 to 24.9 and 24.1 to 24.6. An earlier comparison had shown tiled tiles 8% slower, for which profiles gave no cause. Half of the ordinary tiles' time lies outside their median steps, in both commits, and is unexplained.

## Ordinary regions with shared pages

Columns, 7 steps, one run each. On the second group `halo` took 20 s for them.

| | 98936ca6 | New | With `--reorder-pages` | Target |
|---|---|---|---|---|
| Median step, s | 15.8 | 15.1 | **6.9** | 8 |
| Half of the machines done, s per step | 8.1 | 8.4 | 3.8 | |
| Memory of the median machine, GB | 12.1 | 10.8 | **9.1** | 11 |
| Memory of the last machine, in the final read, GB | 14.0 | 14.5 | 14.2 | 11 |
| Start, s | 27 | 29 | 20 | 15 |
| The first two steps, s | 65 | 71 | 38 | |
| Final read, s | 31 | 30 | 27 | 15 |

**The default gains memory, but no time.** Its median machine computes for 3.3 instead of 4.8 s per step, and waits longer for fetches, locks and checkpoints. With the page order, a machine sends 340 MB per step, which
is 2.2 s of the median link and 7.4 s of the slowest one measured. One machine computed 2.5 times as long as the median one, and was last in four of five steps. On the second group such a machine made the step 11.2 s.

Ordinary tiles took 1.69 and 1.92 s per step before, and 1.64 and 1.68 s after, in two alternating pairs of runs.

### The start and the final read: missed

Parts have equal numbers of wet cells, so the last column strip has all the dry land beyond the bays: 180 million cells, or 60 times the mean. 90% of the machines finish the start in 9 s with the page order, and the final read in 5 s.
These figures are from profiles of the last machine, with the prototype on the first group.

- **Start.** Its rank writes 1.46 GB of bed, and its machine sent 2.6 GB in all, at about 100 MB/s. The link is the limit. Compact columns, which start in 26 s, have the same part.
- **Final read.** Its rank reads 10 GB of pages that nobody has written. A process's shared memory has no common zero page, so each gets a page of its own. Of its 32 processor seconds, 13 were the kernel's clearing of
  fresh pages, 6 the checksum, and the rest faults and protections. It also waited 6 s for fetches. Those pages are the last machine's 14 GB.

| Option | Verdict |
|---|---|
| The solver spreads the dry land over all ranks | Not built. It would change the benchmark and not the library, and the kernel's search for walls would fetch the bed instead |
| Anonymous mappings for runs of zero pages | Not built. They need two mappings for each row of each array, far beyond `vm.max_map_count` |
| Evict zero pages soon after their read | Not built. A solver that reads its dry land in each step would fault in each step |

Tiled arrays avoid the second cost, because a gather allocates no pages: compact columns end in 5 s.

## Snapshots and a lost machine

[snapshot-traffic.md](../decisions/snapshot-traffic.md) and [recovery.md](../decisions/recovery.md) account for them. One run each:

| Case | Result |
|---|---|
| 48 GB, `--snapshot-interval 20`, local disks, second group | 124 s for 412 steps, against 113 s without. Two snapshots completed, in 21 and 46 s |
| 48 GB, a power loss, first group | A step of 12.2 s: 2.1 s timeout, 7.1 s replay, 1.0 s for the new backup, 1.4 s first step. **Not shortened** |
| 1,000 nodes, 2,000 workers, 4 GB, `--snapshot-interval 10` | The longest step took 0.97 s. The first snapshot could be resumed after 3.3 s. With their second copies, three took 13, 18 and 13 s, so that is **not shorter** than the best earlier one |
| The same without snapshots, and a power loss | The machine's four nodes left in one epoch, and the longest step took 3.8 s. With 98936ca6 and a pause, it had been 21 s |
