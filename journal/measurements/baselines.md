# The message-passing baselines

## Problem

A ratio to a weak baseline means nothing. The baselines must do the least work that their promise
allows, and run both under MPI and on machines where `mpirun` cannot start processes.

## Design

One solver runs on a small non-blocking interface with two implementations. The choices below were made
by reasoning; their separate gains were not measured.

- Edge rows are computed first and travel during the rest of the step. Edge columns are sent after it,
  because computing one column ahead misses the cache in every row.
- A checkpoint streams in 256 KiB segments straight from the arrays, while they are in the cache, into
  receives posted in advance. Halos, checkpoints and the barrier use separate connections or tags.
- A rank enters the barrier once it holds its source's checkpoint, so the barrier is the
  acknowledgement. The previous checkpoint stays intact until then.
- `partner-lz4` finds changed blocks by hash instead of keeping a copy, and the partner stores them
  compressed. At the end of a run every replica is restored and compared with its source.
- Counters are local and are reduced once, as in any MPI program. Tidemark pays for two locks per step.
- Both transports use the same dissemination barrier, not `MPI_Barrier`.

## Sockets against Open MPI

`bench/run_benchmark.py loopback`: 8 ranks, 512 MiB, 100 steps, three alternating runs, on a busy machine
(load about 50 on 32 cores). Thousands of steps per hour as minimum / median / maximum:

| Baseline | Sockets | Open MPI 4.1.4, TCP | MB per step, busiest node |
|---|---|---|---|
| `halo` | 327 / 455 / 511 | 330 / 368 / 427 | 0.07 |
| `partner` | 98 / 105 / 137 | 82 / 91 / 107 | 40.6 |
| `partner-lz4` | 71 / 76 / 81 | 49 / 71 / 72 | 20.4 |
| `periodic` | 264 / 444 / 475 | 411 / 439 / 447 | 0.47 |

By median the sockets were 1 to 24% faster than Open MPI, and never slower. The spread between runs is
as large, so these figures do not establish agreement within 10%.

## Findings

- `partner-lz4` halves the busiest node's bytes by skipping dry land. LZ4 itself gains nearly nothing:
  the wet cells of four arrays are 20.1 MB per rank, and it sends 20.3 MB. It loses to `partner` on
  loopback, and won on `gigabit` (31 against 53 ms per step at 64 MiB; one run, busy machine).
- `periodic` looked 1.6 to 2 times slower than `halo` in a run of 10 steps, which contains one checkpoint.
  The default is therefore 100 timed steps.
- At first all ranks of a node had their partners on the next node. On 8 machines with 4 ranks each,
  `partner` then moved 100 MB/s per machine while Tidemark moved 200 MB/s, probably because one pair
  of machines is slower than several. Partners are now spread over the nodes, as Tidemark's backups
  are. The gain has not been measured yet.
