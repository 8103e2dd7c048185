# Where a step's time goes

**Problem.** The first complete version already beat `partner` on slow links, but not on loopback, and
column and tile layouts were far from their targets. Most figures below come from a busy machine;
[earlier-performance.md](earlier-performance.md) has those of an idle one.

## Against `baseline`

Commit `991dc29` and the tag `baseline` alternated three times on an idle 32-core AMD EPYC virtual machine.
Both ran under the newer runner and its network, with its `tidemark-link-probe` copied into the older
build: `bench/run_benchmark.py SETTING --systems tidemark --runs 1 --steps 100 --reference halo
--build-directory DIRECTORY`. The checksums were equal.

| 8 nodes, 60% wet | `loopback`, 512 MiB: `baseline` | `991dc29` | `gigabit`, 128 MiB: `baseline` | `991dc29` |
|---|---|---|---|---|
| Mean step, ms, each run | 30.5, 30.1, 29.8 | 31.3, 30.7, 29.6 | 29.2, 29.4, 29.0 | 26.0, 24.7, 24.7 |
| Busiest node, median run: messages per step | 154 | 120 | 86 | 52 |
| CPU seconds per run | 11.0 | 12.0 | 4.0 | 7.2 |
| Peak memory, MiB | 207 | 233 | 60 | 73 |

The step is 15% shorter on `gigabit`, and unchanged on `loopback`: the second round's gain on a busy
machine does not show against `baseline` on an idle one. Processor time and reported peak memory rose.
Polling for locks causes most of the former. With 200 us in place of 20 ms, six alternating runs gave
2.2 s per node in place of 4.2 on `gigabit` and a step 6% longer; on `loopback` the step was 3% shorter.
Polling now ends at the next barrier, which was not timed alone. The memory was not profiled.

With `--work-factor` 30, 45 and 53 on `gigabit`, `halo` took 27, 37 and 43 ms, and Tidemark 1.28, 1.19 and
1.15 times as long: a constant 6 to 7 ms after the computation.

## Loopback

A profile of 4 nodes at 256 MiB: the kernel is 10% of all processor time, encoding about 13%, applying
at two replicas about 19%, and the socket threads 16%. The whole job uses about nine times the
kernel's time. On an idle 32-core machine the compute phase takes 20 ms against 8 in `partner`. The
computing thread uses about the same processor time as there, but shares its cores and the memory
bus with the threads that encode, send and apply.

A timeline of one node's events, in ms after the barrier (step 27 ms): first diff staged at 5.8, last
at 20.2; its acknowledgement at 23.6; the two critical sections and the barrier take the rest.

| Change | Gain by itself |
|---|---|
| Flush after each event instead of posting a flush | One `epoll_wait` per message; not timed alone |
| Apply inline by page count, not by encoded size | A compressible strip had stalled the event loop for 30 ms; see [earlier-benchmarks.md](earlier-benchmarks.md) for the result |
| Huge pages for dense replica pages | 28.8 to 28.5 ms (medians of three), within the noise |
| Combining a page that all other nodes of a small job cache | Removes a fetch from critical sections at 4 nodes; not timed alone |
| Streaming small spans ([write-tracking](../decisions/write-tracking.md)) | None on loopback; 28.7 to 26.7 ms on `gigabit`; 70 to 54 ms with a heavy kernel |

Wrong guess: that TLB misses on the replicas' small pages were a large part of applying and comparing.
At `27a84d0`, these changes left loopback 6% slower than `baseline` (31.7 against 29.8 ms, with overlapping
ranges) and `gigabit` 8% faster. The second comparison also includes a change of the shaping queue and
of the congestion control.

### Second round

Measured with 3 nodes at 192 MiB on 12 cores, while compilers loaded the other cores. The same binary
took 13 to 58 ms per step, so variants alternated every 250 ms inside one run of 500 to 800 steps.

**Roofline.** At 60% wet a node opens D = 32 MiB, changes C = 19 MiB of cache lines and sends E = 10 MiB.
The kernel moves about 58 MiB, encoding 2D + 2E, the sockets and checksums 3E to 5E, and applying
2(E + 2C): about 280 MiB. Fourteen cores read 89 GB/s and copy 45 GB/s, so three nodes need about 9 ms
if everything overlaps. The last extent of each array, the commit and the locks cannot overlap.

Three causes were found:

| Cause | Change | Effect |
|---|---|---|
| A backlog from busy cores looked like a slow link. About a third of the steps used `smallest`, with small spans | Divide the backlog by the link's peak rate (`rate_estimator.h`) | A `smallest` step takes 25.8 ms against 22.7 |
| One unwritten page ended a read stream and left a hole, so at 60% wet most extents had no huge page | Long streams skip and fetch small gaps | With the next row, faults take 2.6 ms per step instead of 4.6 |
| At 100% wet the kernel returns to its latest row, which split every extent for good | Reopen the whole extent, and delay later streaming | Before, no written extent was a huge page; now most are |

Vectorized prefix sums and a prefetch of the changed lines made applying from memory 9 to 11% faster at
60% wet with AVX-512. Together, mean step in ms of three alternating runs:

| Case | Before | After | `partner` |
|---|---|---|---|
| 60% wet | 24.2, 24.5, 23.9 | 19.5, 19.2, 20.6 | 23.5, 27.2, 24.0 |
| 100% wet | 27.5, 26.6, 28.8 | 25.1, 25.4, 25.8 | 26.1, 26.2, 28.6 |
| 60% wet, 8 nodes at 512 MiB on 14 cores | 43.4, 45.3, 42.5 | 37.4, 36.9, 37.7 | 28.2, 26.9, 30.0 |

An earlier series, under more load, gave 1.12 and 0.99 times `partner`'s rate instead of 1.23 and 1.03.
"After" includes concurrent changes to locks and barriers. A step at 60% wet now computes until 10 ms,
encodes until 13, has its acknowledgement at 15.5, and spends 5 ms on commits, locks and the barrier.

| Tried without gain | Step, against the default in the same run |
|---|---|
| Raw changed cache lines (`DeltaEffort::uncompressed`, added in `e070639`, removed in `956d0b3`) | 25.2 against 22.7 ms: twice the bytes cross the sockets |
| `SCHED_BATCH` for the background threads, or keeping the encoders off the writer's core | 22.6 and 22.9 against 22.7 |
| Batches of 8 blocks and messages of 512 KiB | 22.3 against 22.7 |
| An event loop that does not poll | 22.9 against 22.7 |
| Starting to apply 2 or 4 ms after the commit | 23.0 against 23.2: faster locks, slower computation |
| Prefetching all of the next page and twin in the encoder | Encoding alone was up to 15% slower |

Wrong guesses: that the codec's arithmetic was the cost (from memory, raw lines encode at 7.8 GB/s and
`fastest` at 7.5, at 60% wet), and that the scheduler's placement was. Not tried: non-temporal stores, and
copying the worker's page into the primary, which reads C instead of E.

## Gigabit

At `27a84d0`, the link was busy for about 23 of 27 ms. The first lock is requested only when the staged diffs are
acknowledged, and the two critical sections and the barrier follow on an idle link. That constant is
why the ratio to the roofline is worst at 30% wet.

With a heavy kernel (work factor 60, 16 MiB per node), 42 faults took 4.0 ms of the computing thread,
which protected each span and then competed with the encoder that it had woken. Now a background thread
protects the spans 400 µs later: 2.2 ms, and a step of 54.1 instead of 55.9 ms. On 4 nodes the step is
55.9, 53.3 and 55.0 ms, against 58.1, 56.4 and 56.0 before and 47.5, 47.1 and 46.6 for `halo`. After the
computation, the last block of each array still takes 3 to 4 ms to encode and send. Spans below a block
were not tried.

## Columns and tiles

This describes pushes of whole pages, which [page-pushes](../decisions/page-pushes.md) replaced.

A page with k writers costs each of them a twin, a masked diff and a refresh, and crosses the wire as
k diffs to the backups, k - 1 to the home, again to the home's backup, and k - 1 whole pages at the
barrier. With columns at 512 MiB on 8 nodes, k is about 2.4, and the bytes alone come to about four
times those of rows. Pushes start only at the barrier: tiles on `gigabit` wait 45 of 115 ms for them.

Forwarding diffs in place of pages would not help these layouts, because the diffs of all writers add
up to nearly the page; it would help sparse writes. Deferring refreshes at lock grants, and dropping
occasionally written pages, were built and gained nothing ([worker-read-ahead](../decisions/worker-read-ahead.md)).
The remaining idea is to send each writer's diff straight to the page's other users during the
computation, and to replicate it once instead of twice.

## 48 GB

The first run at full size needed no change. Each machine sends 96 MB per step (the busiest 101) and
0.3 MB of coherence traffic. `partner` moved 375 MB in 4.1 to 5.0 s, or 76 to 91 MB/s on its slowest
link, at which rate 101 MB take 1.1 to 1.3 s; Tidemark's steps took 1.14 to 1.53 s. Peak memory was
3.0 GB on the median machine and 3.4 GB on the largest, for a share of 0.75 GB.

## Peak memory

Sampling each node and its workers every 10 ms on one machine put the peak in step 3, when homes first
move. Initialization, the suspect, stays near half of it. Multiples of the mean share on the busiest
node, one run each:

| Grid, 8 nodes | Version | Workers' pages | Node's pages | Twins | Staging | Node's heap | Total | Median node |
|---|---|---|---|---|---|---|---|---|
| 512 MiB, 8 workers | Before | 1.63 | 2.41 | 0.14 | 0.28 | 0.30 | 4.75 | 3.85 |
| | After | 1.30 | 2.22 | 0.14 | 0.21 | 0.19 | 4.07 | 3.56 |
| 2 GiB, 32 workers | Before | 0.95 | 2.24 | 0.15 | 0.42 | 0.38 | 4.14 | 3.99 |
| | After | 1.12 | 2.38 | 0.03 | 0.24 | 0.23 | 4.00 | 3.75 |

The median node's figure is its highest in the printed steps. `--report` samples at most twice a second
and usually misses the peak.

- Read-ahead doubled up to 16 MiB, so the last window fetched much of a neighbour's strip, into the
  worker and the node's cache. Beyond an extent, it is now at most a quarter of the stream's length.
- Staging memory, twins and receive buffers kept the size that first writes had needed. Workers now
  free theirs in the intervals after first writes, and the node trims its heap while its replicas grow.

Three copies of the grid and one step's diffs at both ends come to about 3.35. The rest is uneven
strips, and moving pages, which exist at their old replicas, their new ones and in the writer's cache.

Nodes now free their cached copies of moving pages before the transfer instead of after it. The busiest
node's peak, in four alternating runs on a busy machine:

| Grid, 8 nodes | Before | After |
|---|---|---|
| 512 MiB, 8 workers, without staging memory | 3.79, 3.81, 3.87, 3.70 | 3.83, 3.83, 3.83, 3.88 |
| 2 GiB, 32 workers | 3.86, 3.79, 3.94, 3.96 | 3.87, 3.74, 3.82, 3.71 |

The gain is at most 0.1, and the ranges overlap. This sampler was slower than the one above and can miss
the peak of the staging memory, so the two tables are not comparable. The cache was a wrong suspect: in
step 14, long after the moves, the busiest node still has 3.45 to 3.64 without staging memory, only 0.1 to
0.3 below the peak. Its strip is 1.1 to 1.25 times the mean. Bounding the pages that move per barrier was
not tried; it would prolong the steps that need private twins and remote diffs.

## A worker's memory across failures

In `bench/run_failures.py --groups memory`, workers had either 17 or 19 MiB. The staging arena was
suspected, but the script does not count it. `/proc/PID/smaps` and `SEEK_DATA` on the worker's memory
file showed two causes of 2 MiB each:

| Cause | Workers, of 12 at the start | Change |
|---|---|---|
| Unused twins. Trimming ignored up to 512 of them, and left the rest of the last huge page | 6 | Trimming frees that huge page, and tolerates a quarter of the needed twins, 16 to 512 |
| Read-ahead fetches one extent beyond the strip of the first array. It stays until the next epoch invalidates it | 0 to 2, and each restarted one | None |

After the change, no worker grew by more than 0.5% across 50 failures (one run). The second cause is
at most one window per stream, and does not accumulate. A smaller window would cost strips of a few MiB
their huge pages, and was not timed.

## Version 0.1.0 at 48 GB

These rates cover only the timed steps. Each of 64 machines ran

```sh
tidemark node --hosts $HOSTS --node-index $I --workers 256 -- tidemark-bench --size 48GB --steps 20 [--run-kernel]
tidemark-baseline --hosts $HOSTS --node-index $I --workers 256 --system partner --size 48GB \
  --steps 6 --warmup-steps 2
```

alternately, three times, at commits `60b6695` to `04c7905` (with shadows, only the latter).

| System | Saved steps per hour, min / median / max | / `partner` | Sent per machine and step | Target |
|---|---|---|---|---|
| Tidemark | 2,984 / **3,003** / 3,042 | 3.8 | 96 MB | 2,000, and twice `partner`: met |
| With [shadows](../decisions/shadows.md) | 7,454 / **7,683** / 8,336 | 9.6 | 2.9 MB | 8,000: **missed** by 4% |
| `partner` | 731 / 798 / 948 | 1 | | |

With shadows the step is bound by the slowest machine's four cores, which run eight kernels and encode,
hash and apply their results; `halo` takes 78 ms for four. In a further run with shadows, one machine was
destroyed: the longest step took 4.5 s against a median of 0.47 s, and the checksum matched. Without
shadows, at commit `7fbd7ca`, it took 5.5 s against 1.1 s.

The first eight steps take about 50 s in all, because the homes move to their writers; they are not timed.
One of the runs without shadows had 12 timed steps.
