# Three versions on one machine

Commit ad294346 against 9dbcd8df (0.2.0 with fixes) and the early commit b86ede7a, each with its defaults. Each comparison had its own
virtual machine with 32 AMD EPYC cores and 128 GiB, on a shared host. The commits alternated three times, without a warm-up run.
All nodes share the memory bus, and use loopback.

## Results

- Rows take 7.6 s instead of 19.3 s with 9dbcd8df, and 8.1 s instead of 19.6 s with b86ede7a. `halo` is still 2.1 times as fast.
- That gain comes with the default replication by replay. With `--replication diffs`, rows take 18.0 s, 7% less than with 9dbcd8df.
- Unchanged tiles are no faster than with 9dbcd8df, and take half the time of b86ede7a. Tiled tiles have a step of 102 ms, against `halo`'s 36.
- The tiny grid takes 10% less time than with 9dbcd8df, and about 10% more than with b86ede7a, whose step is as long. `halo`'s step is 24 times shorter.
- With 32 workers per node, and two per core, rows take 2.8 times as long as with `halo`.

## Commands

```sh
cmake -S . -B build -G Ninja -DTIDEMARK_BUILD_TESTS=OFF -DTIDEMARK_WITH_GDAL=OFF
ninja -C build tidemark_cli tidemark-bench tidemark-baseline
PATH=$PWD/build/bin:$PATH L=127.0.0.1
RUN="tidemark run --nodes 8 --workers 32"
HALO="tidemark-baseline --hosts $L,$L,$L,$L,$L,$L,$L,$L --workers 32 --system halo"

$RUN -- tidemark-bench --plain --size 3GB                                             # rows: 12 + 100 steps
$RUN --replication diffs -- tidemark-bench --plain --size 3GB
$HALO --size 3GB
$RUN -- tidemark-bench --plain --size 3GB --layout tiles --warmup-steps 6 --steps 6   # tiles
$RUN -- tidemark-bench --plain --size 1MiB --steps 500                                # tiny grid
$HALO --size 1MiB --steps 500
$RUN -- tidemark-bench --plain --size 3GB --layout tiles --tiled                      # tiled tiles
$HALO --size 3GB --layout tiles
tidemark run --nodes 2 --workers 64 -- tidemark-bench --plain --size 3GB
tidemark-baseline --hosts $L,$L --workers 64 --system halo --size 3GB
```

The time is that of the whole command. The median step is its `step_p50_seconds`. The tables list the runs in their order.

## Against 9dbcd8df

| Case | Commit | Launch to exit, s | Median | Median step, ms | Median |
|---|---|---|---|---|---|
| Rows | 9dbcd8df | 20.23, 19.25, 18.41 | **19.25** | 159.7, 153.4, 148.5 | **153.4** |
| Rows | ad294346 | 7.57, 7.54, 7.81 | **7.57** | 56.5, 57.3, 60.3 | **57.3** |
| Rows, `--replication diffs` | ad294346 | 18.33, 17.90, 17.95 | **17.95** | 148.3, 144.0, 145.9 | **145.9** |
| Rows, `halo` | 9dbcd8df | 4.06, 3.69, 3.67 | **3.69** | 33.2, 31.7, 31.4 | **31.7** |
| Rows, `halo` | ad294346 | 3.60, 3.40, 3.75 | **3.60** | 30.5, 28.8, 31.9 | **30.5** |
| Tiles | 9dbcd8df | 9.37, 9.24, 8.78 | **9.24** | 333.9, 339.6, 346.9 | **339.6** |
| Tiles | ad294346 | 9.85, 9.05, 9.14 | **9.14** | 336.8, 340.3, 346.4 | **340.3** |
| Tiny grid | 9dbcd8df | 3.65, 3.56, 3.33 | **3.56** | 6.37, 6.27, 5.89 | **6.27** |
| Tiny grid | ad294346 | 3.46, 3.22, 3.14 | **3.22** | 5.95, 5.48, 5.43 | **5.48** |
| Tiny grid, `halo` | ad294346 | 0.17, 0.16, 0.15 | **0.16** | 0.25, 0.23, 0.22 | **0.23** |

## Against b86ede7a

b86ede7a has no `--plain`, so both commits ran rows, tiles and the tiny grid as the `TDM_RESTARTABLE` program. Only ad294346 also
protects it with checkpoints and an input log. The last four cases use the commands above.

| Case | Commit | Launch to exit, s | Median | Median step, ms | Median |
|---|---|---|---|---|---|
| Rows | b86ede7a | 32.63, 19.62, 19.15 | **19.62** | 259.1, 153.5, 150.4 | **153.5** |
| Rows | ad294346 | 10.97, 8.13, 7.68 | **8.13** | 74.3, 61.8, 57.7 | **61.8** |
| Rows, `halo` | b86ede7a | 10.22, 4.03, 3.90 | **4.03** | 85.3, 34.7, 33.2 | **34.7** |
| Rows, `halo` | ad294346 | 8.84, 3.85, 3.77 | **3.85** | 74.7, 32.3, 31.8 | **32.3** |
| Tiles | b86ede7a | timeout at 35, 19.35, 20.44 | **20.44** | none, 593.7, 666.3 | **666.3** |
| Tiles | ad294346 | 11.70, 9.83, 9.85 | **9.85** | 400.1, 365.3, 332.8 | **365.3** |
| Tiny grid | b86ede7a | timeout at 15, 2.90, 2.95 | **2.95** | none, 5.46, 5.43 | **5.46** |
| Tiny grid | ad294346 | 13.17, 3.24, 3.22 | **3.24** | 20.31, 5.56, 5.46 | **5.56** |
| Tiled tiles | ad294346 | 16.71, 15.60, 14.92 | **15.60** | 103.1, 102.2, 97.8 | **102.2** |
| Tiles, 112 steps, `halo` | ad294346 | 4.28, 4.17, 3.56 | **4.17** | 36.4, 35.6, 29.3 | **35.6** |
| 2 nodes, 64 workers | ad294346 | 12.90, 11.63, 11.35 | **11.63** | 87.6, 79.4, 79.5 | **79.5** |
| 2 nodes, 64 workers, `halo` | ad294346 | 4.28, 4.06, 4.11 | **4.11** | 35.9, 35.6, 34.7 | **35.6** |

The host was overloaded during the first pair of runs: the virtual cores waited for it for 833 and 420 s in all, against at most 42 s in
any other run. Two jobs of b86ede7a then reached the measurement's timeout, and were not repeated. They count as the slowest runs.

## Checksums

Every job that finished exited with 0. For each workload, all commits, layouts, modes and worker counts gave the same checksum.

| Workload | Checksum | Jobs | Also from `halo` |
|---|---|---|---|
| 3 GB, 112 steps | `7c546eee6f6eb6fb` | 39 | Yes |
| 3 GB, 12 steps | `7cd2e18e656ec1b7` | 11 | Not run |
| 1 MiB, 512 steps | `e670d308e6897a17` | 14 | Yes |
