# Processor time of row strips

**Problem.** On a fast network the processor is the limit. The targets were 1.3 times `partner`'s rate on
`loopback`, encrypted, and 30 s of processor time per machine for 40 steps at 750 MB without prediction.
**Both are missed:** 0.86 times, and 37 to 45 s.

Unless stated, figures are from 32-core EPYC virtual machines with AVX2 that ran nothing else, and variants alternated
three times. "Old" is `8ae7241` with a few unrelated commits, and "new" is `693512f`, which also has early arrivals at
barriers and the node's flat tables.

## Results

`bench/scripts/run_benchmark.py loopback --steps 600 --reference halo --systems tidemark,halo,periodic,partner`, with
equal checksums. Rates are those of the timed steps.

| 8 nodes, 512 MiB | Steps per hour, each run | Median step, ms |
|---|---|---|
| Tidemark, new | 112,400, 106,900, 104,100 | 31.9, 33.5, 34.6 |
| `partner` | 132,700, 123,700, 121,100 | 27.3, 29.0, 29.2 |
| `periodic` | 491,300, 449,000, 460,300 | 6.9, 7.7, 7.6 |
| `halo` | 552,800, 460,100, 454,700 | 6.3, 7.8, 8.0 |

| The same with 150 steps | Median step, ms | Processor seconds per node |
|---|---|---|
| Old | 34.4, 35.0, 35.2 | 18.7, 19.0, 19.3 |
| New | 30.0, 31.2, 31.1 | 16.6, 16.9, 17.1 |
| New, `--no-encryption` | 28.4, 29.3, 29.7 | 15.6, 15.9, 16.3 |
| New, and the backup decodes nothing, which gives a useless backup | 27.6, 27.8, 28.5 | 14.8, 15.0, 15.3 |

Three groups of four real four-core machines with AVX-512 each ran every variant once, in rotated order, with 4 workers
and 750 MB per machine, 40 steps and `--predict-diffs never`. Cells are a group's median machine, in processor
seconds. The first run on a machine is about 7 s dearer, because its host has yet to provide the memory.

| Variant | First run | Second | Third | Mean |
|---|---|---|---|---|
| Old | 50.3 | 43.8 | 40.1 | 44.8 |
| New | 45.2 | 39.0 | 37.2 | 40.5 |
| New, with OpenSSL 3.6 instead of 3.0 | 44.5 | 33.6 | 36.2 | 38.1 |

## Rooflines

**`loopback` is probably bound by memory bandwidth.** Per node and step, the kernel moves about 58 MiB, `partner` about
220 and Tidemark about 280 ([step-time](step-time.md#second-round)). These are estimates, but divided by the step they give
all three systems 60 to 75 GB/s, and no change of threads or scheduling moved the step. 1.3 times `partner`'s rate allows 170 MiB.
The kernel and the encoder alone move 140. Even without encryption and without the backup's decoding, the step would
be about 26 ms, against a target of 22.

**Real machines.** The new code's 39 s divide as follows. Without the protocol thread and the last row, 29 s would remain,
so the target needs cheaper codecs, ciphers and first touches, and not only less overhead.

| Part | Share | Seconds |
|---|---|---|
| The system's network stack, and wake-ups of the bulk threads | 12% | 4.7 |
| Decoding at two replicas | 11.5% | 4.5 |
| Encoding and hashing | 11.5% | 4.5 |
| The system's time in the threads that apply diffs; half of it zeroes new replica pages | 11% | 4.4 |
| The protocol thread, two thirds of it in the system | 11% | 4.4 |
| The system's time in the workers: first touches, faults, `mprotect` and wake-ups | 12% | 4.8 |
| AES-GCM with OpenSSL 3.0 | 9% | 3.5 |
| The program | 6% | 2.5 |
| etcd, the C library and the rest | 16% | 6 |

Automatic restart is a small part: the page hashes take 1 to 2% of the time, and with `--restart phases` a node on
`loopback` used 13.5 s against 13.9 (one run).

## Each change alone

Processor seconds per node on `gigabit`, with 2 nodes, 750 MB and 4 workers each, 40 steps, and no prediction. The
nodes had spare cores and so polled. The first round touched new memory. The step was 0.87 to 0.88 s in every run.

| Cumulative | Each round | Gain | Messages |
|---|---|---|---|
| Old | 64.2, 52.9, 53.4 | | 44,000 |
| [Whole frames encrypted](../decisions/encryption.md#whole-frames-instead-of-tls-records) | 61.0, 50.4, 49.9 | 3.2 | 43,000 |
| Batches of 512 KiB on a slow link, instead of 128 | 57.4, 46.5, 46.4 | 3.6 | 18,000 |
| `SO_RCVLOWAT` of 256 KiB within a frame | 53.7, 44.2, 43.6 | 2.8 | 18,000 |

The low-water mark is reset after 25 ms. Without that, a slow link would deliver no acknowledgement for a long time,
and look stalled. On `loopback` the first change took the step from 33.4, 34.3 and 33.4 ms to 32.5, 31.5 and 30.9.

## Tried on `loopback` without a gain

Steps of one variant differ by about 1.5 ms. The first two rows have two runs, on a slower machine.

| Variant | Step, ms | Default in the same series |
|---|---|---|
| The primary copies its worker's pages instead of decoding them | 45.4, 39.2, and no less processor time | 38.8 to 47.9, 37.7 to 39.2 |
| No polling in workers or nodes; a quarter less processor time | 47.5, 42.5 | The same |
| Spans of two blocks at the end of each array, to shorten the unsent tail | 37.2, 35.3, 35.4 | 38.2, 35.4, 33.6 |
| Four bulk threads instead of two | 30.7, 31.4, 32.2 | 32.5, 31.5, 30.9 |
| Four streams too | 32.3, 32.1, 30.8 | The same |
| With four threads and three streams: Reno instead of BBR | 30.0, 31.7, 32.0 | 32.0, 30.6, 31.9 |
| The same: the threads that apply diffs in `SCHED_IDLE` | 33.7, 31.7, 31.7 | The same |
| The same: `TCP_NOTSENT_LOWAT` of 2 MiB | 34.8, 32.9, 30.4 | The same |

- A copy reads and writes every changed page, and decoding only the changed lines and their records. The copy was not
  timed on a slow link, where records are dearer to decode; it could save at most 2.2 s of the 39.
- A backup cannot skip a version, because each delta record needs the previous one as its base. It could apply several
  versions of a block in one pass through the cache. The last row of the second table bounds that gain at 10%, and it
  would hold several steps' diffs in memory. Not built.
- Wrong guess: that the two bulk threads were the limit. The last diff did reach the backup 8 ms after the worker had
  finished. With the new frames and four threads that took 2.5 ms, but the slowest node still arrived 6 ms after the mean.

## The slow steps after a failure

A partition of 8 s had caused four slow steps. The guess was a needless move of ranks between the eviction and the node's
return. The membership simulator shows none, for 4 to 64 nodes with 2 to 8 ranks each. With 4 ranks per node there are three events:

| Event | Shard copies | Restarted ranks |
|---|---|---|
| The eviction | 8 | 4 |
| The node joins | 8 | 0 |
| Its copies are complete | 0 | 4 |

Nothing was changed, for these reasons, which were not measured:

- Waiting for the node before the first copies would leave shards with one replica.
- A rank can move only after its copy.
- The returning node receives the live diffs of 8 shards, twice a normal node's, until its copies are complete. A paced copy
  would therefore replace one slow step with many steps of twice the time.
