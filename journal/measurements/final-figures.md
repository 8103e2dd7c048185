# The figures of the manual, and 1,000 nodes with one lock

## Questions

One machine holds neither 48 GB with its copies nor 1,000 nodes with their own cores, so only real machines can answer:

1. With 1,000 nodes on 250 machines, does the job with one global lock finish, now that nodes back off from the store, and how long is a step after the first twelve?
2. What are the manual's figures at 48 GB on 64 machines, and at 192 GB on 256, with the code that it describes?

## 1,000 nodes with one lock

One run with 50425298: four nodes on each of 250 machines of two cores, 1,000 workers, `--size 4GB --global-counter`, 26 steps, round trips from 2 ms.

The job finished after 352 s with the serial checksum. It stayed in its first epoch, and all nodes exited with 0. So the earlier job of 22 steps had been slow, and not hung.

| Steps | Seconds each |
|---|---|
| 1 to 12 | 42, 23, 23, 17, 16, 16, 12, 13, 16, 13, 10, 9 |
| The other 14 | 7 to 12, with a median of 8.9 |

**The steady state misses the target of two round trips per node, about 4 s, by a factor of 2.2.** A handover takes 8.9 ms. The one machine that I sampled was 89% idle, and a tenth of its 1,742 connections
had round trips of 7 to 23 ms. The queue has another order in each step, and a node keeps at most 768 descriptors for its connections to 999 peers. Which of these costs how much was not measured.
The collapse on machines of one core did not occur here, and that configuration was not run again.

## 256 machines

[The manual](../../docs/design/performance.md) has the results, with 7928a2ea. The later commits change recoveries, files and the launcher. The 256 machines ran the job of 192 GB, and then four groups of 64 ran their jobs at the same time.
Every job ended with status 0 on all remaining machines, and with the checksum of a `halo` run of as many steps. The pairs of `halo` and the job are from one group.

- **My mistake:** a job with tiled tiles and a destroyed machine began while its group still ran the jobs with OpenMP and with diffs. All three were exact, but I discarded their times of 310, 271 and 107 s, and ran the last two again on other groups.
- One group became slower during its series: `halo`'s rows took 82 s there, and 40 to 50 s elsewhere. Its second figure for `--exclusive-pages`, and probably that of compact columns, show this.
- `halo` is a third faster than on the earlier machines, so the ratios for tiled tiles (3.2, earlier 2.6) and OpenMP (2.9, earlier 1.6) are worse, as is the step of ordinary tiles (2.6 s, earlier 1.7 s).
  These are single runs, and 98936ca6 did not run beside them. On one machine, tiled tiles and OpenMP are as fast as with 98936ca6, but a loss that only real machines show is not excluded.
- After the pause and the loss, the log said three times that a move of ranks was cancelled. I did not examine why.

## One machine

The commands are those of [three-versions.md](three-versions.md#commands), and `tidemark run --nodes 8 --workers 8 -- tidemark-bench --plain --size 3GB --threads 4`. The commits alternated, and all checksums agreed.
The figures are median steps in ms, in the order of the runs.

| Job | 98936ca6 | a2ac1bc9 | `halo` beside the latter |
|---|---|---|---|
| Rows | 62.3, 61.8, 59.7 | 66.6, 55.9, 56.2 | 33.7, 31.0, 28.1 |
| OpenMP | 84.6, 87.9, 72.9 | 84.5, 78.0, 73.8 | The same |
| Tiled tiles | 90.4, 97.7, 92.0 | 99.4, 91.5, 86.5 | 35.4, 30.7, 28.4 |
| Tiny grid | 6.42, 5.56, 5.37 | 5.73, 5.94, 5.75 | 0.20, 0.23, 0.21 |

No difference exceeds the spread.

## Earlier figures

These are from ad294346, on other machines, with round trips of 1.8 ms and links of 170 MB/s.

| Job | Steps | Seconds | `halo`'s seconds | Steps per hour | Median step, s | Peak memory, GB |
|---|---|---|---|---|---|---|
| Rows, default settings | 600 | 98 / 107 / 117 | 62 / 64 / 88 | **20,200** | 0.149 | 1.6 |
| Rows, `periodic` | 600 | 92 / 103 / 110 | The same | 21,000 | 0.114 | |
| Rows, `--exclusive-pages`, on two groups of machines | 600 | 68 / 69 / 76 | 53 / 57 / 77 | 31,300 | 0.097 | 1.2 |
| The same with `--unconfirmed-acquires` | 600 | 78 | 77 | 27,700 | 0.106 | |
| Rows, one worker of 4 OpenMP threads per machine | 600 | 121 | 77 | 17,900 | 0.176 | 1.9 |
| Rows, `staged` | 600 | 208 | 138 | 10,400 | 0.303 | 1.9 |
| Tiles, as tiled arrays | 600 | 169 | 64 | 12,800 | 0.202 | 3.3 |
| Columns, as compact tiled arrays | 600 | 162 | 77 | 13,400 | 0.182 | 7.2 |
| Rows, `--replication diffs` | 40 | 56 | | 2,570 | 0.96 | 2.6 |

| Job | Faults | Steps | Seconds | `halo`'s seconds | Median step, s | Longest step, s |
|---|---|---|---|---|---|---|
| Rows, 192 GB, 1,024 workers on 256 machines | None | 600 | 155 | 95 | 0.214 | 1.6 |
| The same | A pause and a destroyed machine | 600 | 196 | | 0.218 | 17 |
| Rows, 48 GB | A pause and a destroyed machine | 600 | 143 | | 0.141 | 16 |
| Tiled tiles, 48 GB | A destroyed machine | 600 | 202 | | 0.225 | 14 |
| Rows, 2 GB, 2,000 workers on 500 machines of one core | None | 120 | 55 | 16 | 0.324 | 1.2 |
| The same | A pause and a destroyed machine | 200 | 106 | | 0.375 | 3.7 |
