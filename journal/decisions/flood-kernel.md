# The flood kernel and its solver

## Problem

The kernel judges the memory system by a bitwise comparison, so its result must not depend on the
decomposition or the CPU. It must also be fast: a slow kernel hides the cost of saving each step.

## One barrier per step

The local-inertial scheme updates discharges first and depths from the new discharges, which suggests
two barriers. Instead each part recomputes the faces on its north and west edges. That needs a halo of
one cell as long as every rule is local to one face, which excludes two common refinements: friction
from the two-dimensional speed, and scaling a cell's four outflows together to keep its depth
non-negative. Each face is limited to just under a quarter of the upstream cell's water instead.

Friction is fully implicit. It costs a square root, and in return thin films reach Manning's velocity
at any time step. The usual semi-implicit form was not built.

## The same bits on every CPU

glibc selects `pow`, `cbrt` and `cos` by CPU, so none is used. The power -7/3 comes from an exponent
estimate and two Newton steps; rasters are interpolated by our own code; contraction is off.

Nanoseconds per wet cell, 255 x 257 cells (in cache), median step of three alternating runs, AMD EPYC,
on a busy machine (load 40 to 50 on 32 cores):

| Build | Runs |
|---|---|
| Scalar | 29.3, 17.6, 30.1 |
| SSE2 | 11.4, 19.8, 19.1 |
| AVX2 | 8.4, 7.5, 8.5 |
| AVX-512 | 3.3, 5.0, 5.0 |
| Run-time dispatch (chosen) | 4.9, 4.7, 4.7 |

All fifteen runs gave one checksum. At 512 MiB a serial step took 41 ms, or 8.2 ns per wet cell, and
100 ms with `--work-factor 4`. So the arithmetic takes about 20 ms, and the rest is memory access.

## Dry land

Balancing by wet cells is only right if dry cells cost nothing. Testing for water in each step would
still read them, and with columns the last worker holds nearly all land. So ground at 50 m or above is
a wall by a rule of the scheme, and skipping it cannot change the result. Low dry land is computed and
stored, which gives the memory system written pages with empty diffs.

## Counters in a checksum that ignores the decomposition

The flux across a strip edge depends on where the edge is. Both neighbours add it, with opposite signs
and in fixed point, so the total is exactly the volume that crossed the open boundary. A test compares
it with the volume in the grid. Two errors could cancel in that total, so each counter also counts its
updates, and the checksum includes the difference from 2 x workers x steps.

## Exactly once

A release commits all earlier writes, so the first release of a step saves the grid. The progress
record therefore holds both inflows and the number of counters updated: a rank that restarts between
its two releases neither recomputes nor repeats. A test fails one worker at every pair of points before
and after commits; another kills rank 0's node in a real job.

## Terrain and input

- 60% wet: 59.9% of the state words and over 99.99% of the wet cells change per step at 512 MiB.
- GDAL 3.6 read an ESRI ASCII grid with `NA`, with a missing last value and with a surplus column
  without any error. Such files are now refused.
- The first Bay of Bengal window ended at 24°N. Its edge cut an inland depression, which then received
  the surge as if it were ocean. The window now extends to 25°N.
