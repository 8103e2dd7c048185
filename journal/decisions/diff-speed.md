# Speed of diffs

The goals were 8 GB/s of page bytes per core for masked records and `fastest`, and 4 GB/s for
`smallest`, because a loopback socket copies 1.9 GB/s.

**Every figure is from a busy machine** (32 virtual AMD EPYC cores, family 26, load average 25 to
65), where identical runs differed by up to a factor of 1.8. Measure again before relying on them.

## Result

`codec_bench --benchmark_repetitions=3`, medians, GB/s to encode / apply. AVX3_DL is AVX-512 with
VBMI2. Unchanged pages are detected at 27 to 44 GB/s from cache and 7.5 to 11 GB/s from memory,
which bounds every encoder.

| Data, residency | Target | Masked | `fastest` | `smallest` |
|---|---|---|---|---|
| `flood_60_step_15`, cache | AVX3_DL | 14.1 / 19.3 | 4.8 / 9.9 | 4.9 / 5.9 |
| `flood_60_step_15`, cache | AVX2 | 6.3 / 6.6 | 3.6 / 5.1 | 2.6 / 3.5 |
| `flood_60_step_15`, memory | AVX3_DL | 7.9 / 9.5 | 4.6 / 6.4 | 3.3 / 4.4 |
| `flood_60_step_15`, memory | AVX2 | 6.1 / 6.3 | 3.7 / 5.4 | 2.8 / 3.6 |
| `flood_100_step_15`, cache | AVX3_DL | 13.7 / 17.0 | 4.7 / 6.5 | 3.2 / 3.7 |
| `flood_100_step_15`, cache | AVX2 | 5.9 / 5.4 | 3.5 / 4.5 | 2.3 / 2.8 |
| `flood_100_step_15`, cache | AVX3 | 6.2 / 5.2 | 4.8 / 5.9 | 3.0 / 3.6 |
| `flood_100_step_15`, cache | SSE4 | 4.8 / 5.5 | 2.1 / 2.8 | 1.3 / 1.9 |
| `flood_100_step_15`, cache | SCALAR | 0.7 / 1.4 | 1.0 / 1.6 | 0.7 / 1.0 |
| `flood_100_step_15`, memory | AVX3_DL | 7.8 / 7.2 | 4.3 / 5.4 | 2.8 / 3.6 |
| `flood_100_step_15`, memory | AVX2 | 5.4 / 5.2 | 3.6 / 4.5 | 2.3 / 2.8 |
| `beach_f32`, cache | AVX3_DL | 21.3 / 35.4 | 8.2 / 7.2 | 3.6 / 2.2 |
| `beach_f32`, cache | AVX2 | 8.0 / 9.3 | 4.1 / 5.0 | 2.5 / 1.8 |
| `diffusion_f64`, cache | AVX3_DL | 21.2 / 28.5 | 4.2 / 7.3 | 2.3 / 5.5 |
| `diffusion_f64`, cache | AVX2 | 6.3 / 6.0 | 3.0 / 3.8 | 1.6 / 3.0 |
| `random`, cache | AVX3_DL | 21.9 / 26.0 | 12.5 / 18.1 | 3.1 / 20.3 |
| `random`, cache | AVX2 | 6.4 / 5.8 | 4.9 / 19.7 | 2.2 / 19.1 |
| `one_word_per_page`, cache | AVX3_DL | 37.4 / 250.9 | 12.2 / 57.2 | 12.2 / 47.2 |
| `one_word_per_page`, cache | AVX2 | 21.6 / 86.0 | 6.6 / 32.3 | 7.3 / 33.1 |

Under this load the delta goals are missed. The fastest run seen, shortly before the last small
changes (best of 12 passes over `flood_100_step_15` in cache), gave `fastest` 8.1 / 8.9 and
`smallest` 5.0 / 4.7 with AVX3_DL, and 6.3 / 8.1 and 4.0 / 4.4 with AVX2. Encoding with AVX2 misses
8 GB/s even then. A page with one changed word takes 0.1 to 0.6 µs to encode.

## Options tried

These variants alternated block by block in one process, on `flood_100_step_15` in memory
with `fastest`, which cancels the load. GB/s to encode.

| Variant | AVX3_DL | AVX2 | Decision |
|---|---|---|---|
| As committed | 4.36 | 3.46 | |
| No prefetch of the next page | 2.55 | 1.93 | Prefetch: memory is otherwise idle during the arithmetic |
| Prefetch two pages ahead, to L2 | 4.19 | 3.42 | No gain |
| Skip the permutation of fully changed vectors | 4.38 | 3.30 | No gain |
| Reduce the widths of several groups in one tree | 4.57 | 3.39 | Too little for its code |

- The first delta encoder found all changed lines in a separate pass. Fusing that pass with the
  gathering, and vectorizing the positions, took encoding in L2 from 5.7 to 7.1 GB/s.
- The first masked decoder stalled on the record, not on the page. Prefetching the record took it
  from 3.5 to 9.2 GB/s from memory.
- Masks after the bytes of a masked record allowed a truncated record to pass as another valid one,
  which a test found. They now precede the bytes.
- Delta records of uncompressed cache lines (`DeltaEffort::uncompressed`, added in `e070639`) applied
  about 1.5 times as fast as `fastest`, at twice its size. That lengthened a step even on loopback
  ([step-time](../measurements/step-time.md)), so no node selected them. "Remove the delta records of uncompressed
  cache lines" (`956d0b3`) removed them.
- The remaining time is spread evenly over gathering, measuring, packing and their inverses.

Highway 1.0.3 has no expansion, so that and compression use intrinsics on AVX-512 and shuffle
tables elsewhere. Its dispatch needs a shared library that a plain Debian lacks and that added 5 ms
to every process start, so `src/diff/instruction_set.cpp` selects the variant instead. The figures
above predate that change and use Highway's target names.
