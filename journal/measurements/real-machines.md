# Replay, tiled arrays and survival on real machines

## Questions

Nodes on one machine share its memory bus and have no link, so these need real machines:

1. At 750 MB and 4 workers per machine, how far are rows from `halo` and `periodic`, in each replication mode?
2. Do tiled arrays reach their step times and their memory limit on real links, and through a destroyed machine?
3. Do a lost rack, a drain and a power loss of all machines give the right checksum?

Eight machines are the fewest on which most shards' backups are on different peers, so they rehearse each run.
Sixteen are the setting `quarter`. The third question needs nine machines in three racks, and only a small grid.

## Method

AMD EPYC virtual machines, whose traffic passes through tunnels that use their cores, with round trips of 2 to 4 ms. Each ran one `tidemark node ... -- tidemark-bench --plain`
or `tidemark-baseline`, without a shared file system. Seconds run from launch to exit on node 0. Memory is the fall of `MemAvailable`, sampled each second.
Every job exited with 0, and every checksum equals that of `halo`.

## Sixteen machines

Commit `7df0a898`, 64 workers and 12 GB. The machines' speed varied by a factor of 2 within
the series: the compute time per step of the same job was 42, 94 and 54 ms, and node 0 had a steal time of 4%.

| Layout | System | Steps | Seconds | Median step, s | `halo`'s seconds |
|---|---|---|---|---|---|
| Rows | `--replication auto`, the default | 600 | 109 / 117 / 227 | 0.16 | 36 / 44 / 47 |
| | With `--exclusive-pages` | 600 | 112 / 153 / 173 | 0.20 | |
| | `periodic` | 600 | 61 / 87 / 93 | 0.084 | |
| | `--replication diffs` | 100 | 142 | 1.4 | 10 |
| Rows, `staged` | `auto` | 600 | 286 | 0.43 | 111 |
| Tiles, `--tiled` | `auto` | 600 | 269 | 0.38 | 52 |
| | `diffs` | 100 | 173 | 1.3 | |
| Columns, `--compact` | `auto` | 600 | 255 | 0.36 | 58 |
| | `diffs` | 100 | 148 | 1.2 | |

For 750 MB of the grid, the fullest machine needs 1.5 GB for rows under `auto` and peaks at 2.5 GB. Tiles peak at 3.5 GB, and columns at 4.9 GB without `--memory-limit`.

| Rows, 600 steps, in the order of the runs | Seconds | Median step, ms | Start-up, s | Final read, s |
|---|---|---|---|---|
| `halo` | 35.9, 47.0, 43.7 | 55, 74, 68 | 0.5, 0.5, 0.7 | 0.1, 0.3, 0.1 |
| `auto` | 108.7, 226.9, 116.5 | 148, 326, 163 | 3.5, 7.6, 3.5 | 1.8, 3.0, 2.1 |
| `periodic` | 60.9, 93.0, 87.0 | 67, 96, 84 | 1.0, 2.0, 1.2 | 0.4, 0.3, 0.4 |
| `auto` with `--exclusive-pages` | 111.6, 172.7, 152.5 | 133, 225, 201 | 6.2, 6.4, 4.5 | 13.0, 12.2, 7.9 |

- **Exclusive pages gained nothing measurable here,** although they halve the step on one machine. That was the wrong guess of this series.
  Their final read takes 8 to 13 s, for which no profile exists.
- **The step waits.** In a rehearsal on eight machines at `95bd5802`, the processors were 68% idle. Of 132 ms per barrier, start-up included, a rank computed for 28, tracked pages for 7, waited 17 for replicas
  and 11 for locks, and spent 68 in the barrier. Round trips and the slowest rank are therefore the likely bound, and not the copies.
- Tiled tiles computed for 115 ms per step and compact columns for 94, against `halo`'s 47 and 40. They started in 10 and 14 s.
- A machine was destroyed during the warm-up steps of a tiled job of 100 steps. The job took 92 s, and the fullest survivor 3.8 GB.

## Survival

900 MB, 600 steps, two workers on each two-core machine, `--replication auto`, and one run each.

| Fault | Machines, commit | Result |
|---|---|---|
| `tidemark drain` of two hosts | 9 in three domains, `32cd64b0` | The command returned after 7 s. The longest step took 4.6 s, and the median one 53 ms |
| The three machines of rank 0's domain are destroyed, and 32 s later a fourth | The same | The copies were complete 2.3 s after the suspension. The longest step took 12.3 s |
| All machines lose power with their unsynced writes, and one snapshot directory is deleted | 4, `7df0a898` | `--resume` continued 8 processes from barrier 51 on node-local disks |

## One idle machine

32 cores, three alternating runs of `95bd5802` and `74470656`, seconds from launch to exit. The flood jobs have 8 nodes, 32 workers, 3 GB and 150 steps, and equal checksums.
The two aquifer jobs printed the same output.

| Job | `95bd5802` | `74470656` | Median step of `74470656`, ms |
|---|---|---|---|
| `halo` over TCP | 5.41, 4.45, 4.59 | 4.42, 4.66, 4.60 | 28.3, 29.4, 29.2 |
| Rows, diffs | 23.9, 24.1, 24.6 | 24.0, 24.4, 23.9 | 147, 150, 146 |
| Rows, `auto` | 13.5, 15.7, 14.4 | 14.9, 15.2, 15.2 | 83, 85, 85 |
| Rows, `auto` with `--exclusive-pages` | | 9.1, 9.4, 9.1 | 37, 38, 37 |
| Tiles, `--tiled`, `auto` | 23.3, 23.0, 22.5 | 22.9, 22.8, 24.5 | 119, 120, 127 |
| Columns, `--compact`, `auto` | 25.3, 24.8, 23.5 | 25.1, 24.1, 26.5 | 128, 119, 131 |
| 2 nodes, 128 workers, 8 MiB, 20 steps, default mode | 2.54, 2.65, 2.47 | 2.69, 2.61, 2.78 | 51, 48, 54 |
| Aquifer on 8 ranks, one thread | 2.23, 2.37, 2.11 | 2.29, 2.18, 2.41 | |
| The same, two passive threads | 2.52, 2.55, 2.39 | **3.59, 3.61, 3.78** | |

The steps of tiled arrays are about 7% shorter than before, but their start takes 0.5 to 0.9 s longer, which cancels that in 150 steps. Storing libraries once per node did not shorten the start of 128 workers.
The job with two threads is 1.1 s slower. The audits before its first commits are the likely cause; they were not timed alone.
