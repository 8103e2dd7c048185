# Predictors and packing of delta records

On a slow link the step time is proportional to the size of the diffs. The codec sees one page and
its twin, which is two steps old under double buffering, and no type. All sizes are fractions of
the page bytes. `bench/codec/datasets.cpp` generates the data. The options in the first three tables
were compared as bit counts, by throwaway size models on a sample of the pages; only the chosen ones
were implemented. The format is described in `src/diff/delta_format.h`.

## Predictors

One width per line of changed words. T0 is page minus twin. Tk takes k differences of T0 along the
page, and Sk takes them of the page alone. F1 is T1 in floating-point arithmetic.

| Data | Changed words | XOR | T0 | T1 | T2 | T4 | T6 | S1 | S4 | F1 | Best T or S, strides 1-8 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `flood_60_step_15` | 0.527 | 0.365 | 0.349 | 0.293 | 0.297 | 0.310 | 0.324 | 0.393 | 0.411 | 0.288 | 0.292 |
| `flood_60_step_500` | 0.580 | 0.453 | 0.420 | 0.400 | 0.406 | 0.421 | 0.437 | 0.495 | 0.515 | 0.376 | 0.400 |
| `beach_f64` | 0.591 | 0.445 | 0.411 | 0.381 | 0.386 | 0.402 | 0.419 | 0.456 | 0.418 | 0.379 | 0.378 |
| `beach_f32` | 0.585 | 0.358 | 0.276 | 0.229 | 0.240 | 0.272 | 0.306 | 0.367 | 0.303 | 0.221 | 0.225 |
| `diffusion_f64` | 0.995 | 0.731 | 0.678 | 0.632 | 0.593 | 0.525 | 0.464 | 0.743 | 0.619 | 0.631 | 0.463 |
| `first_write_f64` | 1.000 | 1.016 | 1.016 | 0.748 | 0.702 | 0.624 | 0.558 | 0.748 | 0.624 | 0.748 | 0.557 |
| `interleaved3_f64` | 0.990 | 0.733 | 0.685 | 0.690 | 0.702 | 0.726 | 0.751 | 0.900 | 0.931 | 0.824 | 0.537 |
| `particles_f64` | 0.857 | 0.738 | 0.714 | 0.719 | 0.731 | 0.754 | 0.778 | 0.886 | 0.886 | 0.719 | 0.714 |

No fixed predictor is good everywhere, so each page chooses its word size, stride and order from
4 (`fastest`) or 8 (`smallest`) sampled lines. S never won on these data; it is kept for a page that
overwrites unrelated contents.

Wrong guess: that rough terrain leaves nothing beyond T1. The twin's own roughness predicts the
page's, because a step scales the old value. Least-squares models of the flood, 60% wet:

| Step | T0 | T1 | T1 scaled by exponents | F1 | F1 + previous step of T0 | F1 + slope of twin | 9 coefficients |
|---|---|---|---|---|---|---|---|
| 15 | 0.339 | 0.278 | 0.276 | 0.276 | 0.275 | 0.262 | 0.262 |
| 60 | 0.351 | 0.308 | 0.303 | 0.303 | 0.302 | 0.279 | 0.280 |
| 300 | 0.391 | 0.368 | 0.352 | 0.349 | 0.348 | 0.334 | 0.334 |
| 1000 | 0.365 | 0.352 | 0.336 | 0.335 | 0.333 | 0.332 | 0.331 |

One coefficient gains 6 to 9% over T1, and eight more gain nothing. That is `Predictor::twin_slope`.
It needs identical rounding at both ends, so it runs under a fixed floating-point environment,
without contraction, and is refused for a page with a NaN prediction. Its decoder is a serial
recurrence, which is why only `smallest` uses it and why float32 pages then apply at about 2 GB/s.
Eight independent segments per page would vectorize it, but groups across segments cost 1 to 2%.

## Packing

With the best integer predictor of each page. The last column is the entropy of each page's bit
lengths plus the bits below the leading one.

| Data | Width per half line | Per line | Per 4 lines | Per page | Bytes per word | Exp-Golomb | Entropy |
|---|---|---|---|---|---|---|---|
| `flood_60_step_15` | 0.294 | 0.292 | 0.297 | 0.362 | 0.323 | 0.287 | 0.285 |
| `flood_60_step_500` | 0.400 | 0.400 | 0.405 | 0.434 | 0.429 | 0.392 | 0.383 |
| `beach_f32` | 0.219 | 0.225 | 0.264 | 0.408 | 0.276 | 0.213 | 0.217 |
| `diffusion_f64` | 0.470 | 0.463 | 0.475 | 0.711 | 0.546 | 0.465 | 0.459 |
| `particles_f32` | 0.641 | 0.671 | 0.748 | 0.892 | 0.580 | 0.573 | 0.507 |

One width per line is within 1 to 5% of the entropy on fields, and needs only shifts by a common
count. Structures are the exception, so `smallest` orders their residuals by field: 0.718 to 0.675
(float64) and 0.681 to 0.593 (float32). Dropping unchanged words before packing takes T0 from 0.366
to 0.349 on `flood_60_step_15`. Byte planes were not modelled.

A lone 64-bit word sometimes looked narrower as two halves by chance, which tripled such pages.
Narrow words now need a margin of 4 bits, which costs `particles_f32` 2%.

## Result

Real diffs, with all headers (`codec_bench`). The predictors were designed with all of these data in
view; the thresholds were not fitted to them.

| Data | Masked | `fastest` | `smallest` |
|---|---|---|---|
| `beach_f32` | 0.402 | 0.242 | 0.236 |
| `beach_f64` | 0.510 | 0.389 | 0.387 |
| `counters_u16` | 0.645 | 0.648 | 0.648 |
| `counters_u32` | 0.387 | 0.151 | 0.150 |
| `diffusion_f32` | 0.638 | 0.182 | 0.180 |
| `diffusion_f64` | 0.855 | 0.524 | 0.410 |
| `first_write_f64` | 1.025 | 0.618 | 0.494 |
| `first_write_u32` | 0.932 | 0.162 | 0.162 |
| `flood_100_step_15` | 0.728 | 0.453 | 0.425 |
| `flood_60_step_15` | 0.444 | 0.293 | 0.277 |
| `flood_60_step_500` | 0.513 | 0.401 | 0.373 |
| `interleaved3_f64` | 0.851 | 0.554 | 0.447 |
| `interleaved5_f32` | 0.635 | 0.234 | 0.225 |
| `one_word_per_page` | 0.008 | 0.009 | 0.009 |
| `particles_f32` | 0.627 | 0.696 | 0.607 |
| `particles_f64` | 0.757 | 0.718 | 0.675 |
| `random` | 1.028 | 1.001 | 1.001 |
| `sparse_counters_u64` | 0.085 | 0.019 | 0.019 |

Known gap: there is no 16-bit word size, so `counters_u16` gains nothing over a masked record.
