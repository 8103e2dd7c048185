# Failures at the users' size

## Questions

One machine cannot hold 48 GB with its copies, nor 1,000 hosts. So only real machines can answer:

1. On 64 machines at 48 GB, are these jobs exact through a destroyed machine: rank 0 reads the whole grid every 100 steps; a tiled array is repartitioned ten times; every step has 8 MiB of reductions?
2. When each of 1,000 nodes is its own host, does a job form with default settings, and survive a lost machine? The request for 1,000 machines was refused, so this run has 500.
3. Does the job with one global lock make progress there beyond its first seven steps? An earlier one had reached its timeout without a log.

## 64 machines, 48 GB

Virtual machines with four cores and 16 GiB, 256 workers, the job's own etcd, and 1,024 open files. The settings were the default ones, apart from `--common-directory` for the working directory.
Each program checks every value that it reads. Each row is one run, with code that precedes the last fixes to membership and checkpoints. All surviving nodes whose logs outlasted the later runs exited with 0.

| Job | Destroyed machine | Result | Stall | Peak memory, median and largest |
|---|---|---|---|---|
| A tiled array is repartitioned ten times, with five steps each | In the seventh tiling after the first | Exact, in 164 s | A step of 21 s | 4.6 and 6.2 GB |
| Eight sums of 1 MiB in each of 16 steps | After step 10 | Exact, in 168 s | A step of 35 s; the others took 2 to 13 s | 1.9 and 2.5 GB |
| Rank 0 reads the whole grid after step 100, and again after finalizing | That of rank 0, about 80 s into the first read | Exact, in 489 s | The rank began that read again | 2.7 and 14.0 GB |

The last read took 125 s. Rank 0 checked the cells and wrote no file, and printed nothing before the end, because the machines had no shared file system. No disk grew by more than 0.9 GB in that job.
The reader's machine fills its memory limit with cached pages. Steps with 8 MiB of sums are slow, and their time was not examined.

## 500 machines

Virtual machines with one core, default settings, `tidemark-bench --plain --size 2000MiB`, and the code of c8f07e2d. One run each.

- **One node per host, 1,000 workers, 612 steps: exact.** Step 0 began 10 s after the launch. One machine was destroyed, and evicted after 2.04 s. The median step took 0.13 s and the longest 3.0 s.
  The checksum was that of a serial run, and all 499 other nodes exited with 0.
- **Two nodes per host, 998 workers, `--global-counter`: the job collapsed without a fault.** Within 70 s it evicted three healthy nodes, all on the first four hosts, which also ran etcd's members.
  After 27 epochs, all nodes retried the store, and those hosts accepted no further connection. The job had passed two barriers when I ended it after 290 s.
  The tunnels of these machines use their one core, and delay a first packet to a peer, so real hosts may behave differently. The earlier timeout on 1,000 nodes may have had this cause.
  Nodes now back off from the store in proportion to the job's size, but that has not run on real machines, and does not address the first evictions.
