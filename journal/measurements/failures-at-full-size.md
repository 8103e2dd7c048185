# Failures at the users' size

## Questions

One machine cannot hold 48 GB with its copies, nor 1,000 hosts. So only real machines can answer:

1. On 64 machines at 48 GB, are these jobs exact through a destroyed machine: rank 0 reads the whole grid every 100 steps; a tiled array is repartitioned ten times; every step has 8 MiB of reductions?
2. When each of 1,000 nodes is its own host, does a job form with default settings, and survive a lost machine? The request for 1,000 machines was refused, so this run has 500.
3. Does the job with one global lock make progress there beyond its first seven steps? An earlier one had reached its timeout without a log.
