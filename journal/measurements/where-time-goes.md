# Where the time goes at full size

## Questions

Nodes on one machine share a memory bus, run at one speed and have no link. Only real machines can answer:

1. At 48 GB on 64 machines, which phase and which wait separate the job from its limit, and how much of that is the slowest machine?
2. Does a job with default settings form, run and recover with 1,024 workers and 192 GB, and on 1,000 one-core machines?
3. Do the waits on busy hosts come from waking idle processors, so that polling would shorten them? That needs 32 machines, for some to have steal time.
