# Polled clocks advance in steps

## Problem

The log dropped the clock readings beyond 262,144 in one interval. A rank that printed a later one counted as protected, and its replay diverged. A progress bar in a long loop does that.

## Options

| Option | Result |
|---|---|
| End the protection at the next output | True, but the job is still lost |
| Withhold the streams until the commit | It hides progress lines, and does not cover files |
| Take a checkpoint before the output | A checkpoint cannot have uncommitted writes |
| Log every reading | 56 bytes per 0.5 µs fill the buffer of 256 MiB in 2.4 s. Deltas of two bytes would last a minute (both computed) |
| Return the previous value until a resolution has passed, and log only the changes | Chosen |

A step's record has the number of its reading, so the writer keeps no pending run. The resolution starts at 1 µs and doubles after 32,768 steps, so the log grows with the logarithm of the time:
about 30 MB for an hour (computed). The price is that a healthy program sees the coarser clock too, and another thread's reading can be ahead by one step.

`getrusage` and the like have no such order. Their readings are still dropped, and an output after that ends the protection.
