# The cost of threads, tiled arrays, process snapshots and automatic replication

Do these features slow down jobs that do not use them? A is `b8fe1b15`, which precedes them, and B is `ae5919b2`. One idle 32-core AMD EPYC virtual machine ran all
programs on one commit and then on the other, three times, without a warm-up. Each job was `tidemark run --nodes 8`, and exited with 0.

- Rows: `--workers 32` and `tidemark-bench --plain --size 3GB --steps 200`. All modes of both commits gave the same checksum.
- Tiles: `--workers 8` and `tidemark-bench --plain --size 512MiB --steps 40 --layout tiles`, without a declaration, also with one checksum.
- The examples had `--workers 8`: `tidemark-example-aquifer 500 300`, with passive threads, and `tidemark-example-counter 300` and `1`.

| Figure | A1 | B1 | A2 | B2 | A3 | B3 |
|---|---|---|---|---|---|---|
| Rows, diffs, median ms per step | 156 | 154 | 151 | 151 | 153 | 148 |
| Seconds from launch to exit | 35.9 | 34.8 | 34.2 | 34.1 | 34.7 | 33.6 |
| Rows, replay, median ms per step | 82 | 83 | 83 | 84 | 81 | 80 |
| Seconds | 20.6 | 20.7 | 20.1 | 20.6 | 19.5 | 19.8 |
| Rows, auto, median ms per step | | 82 | | 82 | | 84 |
| Seconds | | 19.6 | | 19.4 | | 19.7 |
| Tiles, median ms per step | 102 | 94 | 95 | 96 | 99 | 87 |
| Aquifer, one thread, seconds | 2.53 | 2.28 | 2.25 | 2.33 | 2.37 | 2.06 |
| Aquifer, two threads, seconds | 36.5 | 2.53 | 32.0 | 2.56 | 33.8 | 2.58 |
| Counter, seconds | 0.98 | 0.95 | 0.95 | 0.91 | 0.90 | 0.85 |
| Trivial job, seconds | 0.22 | 0.20 | 0.20 | 0.20 | 0.18 | 0.20 |

Nothing is slower beyond the spread of the runs. The baseline `halo` did not start in this series, for lack of an argument;
[another series](../decisions/exclusive-pages.md) has 29 ms for the same rows.
