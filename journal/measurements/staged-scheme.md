# A benchmark in the structure of production solvers

## Problem

The `buffered` step is one pass that never overwrites its input. Modelling groups update in place, in
several stages and passes, and synchronize three or more times per step. The benchmark also timed only
the steps after a warm-up, so start-up and the final read were in no result.

## Where the intermediate stage lives

Only the last option was built; the others were rejected by reasoning.

| Option | Consequence |
|---|---|
| Both stages in place, with the old state in a private array | A rank that restarts between the stages has lost the old state |
| Fluxes, a barrier, then the update from private fluxes | A rank that restarts after that barrier cannot recompute them: its neighbours have overwritten their edges |
| A private stage whose edges are copied to shared buffers | Replicates least, but is a halo exchange written by hand, which users of shared memory want to avoid |
| A shared stage, and a second stage in place | Restartable at every barrier. Tidemark saves seven arrays per step, and the baselines four |

Each stage is the explicit step of `buffered`, and the result is the mean of the old state and two such
steps. That keeps depths positive and conserves volume. It is first-order in time like its stages; the
purpose is the access pattern. The tests of a lake at rest, volume, seiche and wind run on both schemes.

The baselines put the gauges into the reduction of the time step, and need no barrier between stages.
An in-place state can be sent only during the last pass, so `partner` overlaps less than in `buffered`.

## First results

`bench/scripts/run_benchmark.py loopback --nodes 4 --size 64MiB --scheme staged --steps 600`, three
alternating runs on a busy 32-core machine, before any change to the data path. This size checks the
tools and does not represent 750 MB per machine.

| System | Thousand steps per hour, launch to exit: min / median / max | MB per node and step |
|---|---|---|
| Tidemark | 229 / 253 / 260 | 1.9 |
| `halo` | 985 / 1,015 / 1,042 | 0.04 |
| `periodic` | 874 / 999 / 1,004 | 0.13 |
| `partner` | 442 / 445 / 466 | 8.4 |
| `partner-lz4` | 280 / 281 / 282 | 5.1 |

`run_first_read.py loopback` at the same time, with 256 MiB: a tile and a column strip arrived at 4% of
the link rate, and the whole grid at 14%.
