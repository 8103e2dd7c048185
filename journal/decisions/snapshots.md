# Snapshots

A job must continue after every machine is lost, and writing its state must not stop it. The manual
and the format are in `docs/guide/snapshots.md`.

## Keeping the pages of one barrier

The flood solver rewrites most blocks in every step, so the state of a barrier lasts for one step.

| Option | Verdict |
|---|---|
| Stop the job until the part is durable | Not built: the pause is the size divided by the disk's rate |
| `fork()` | Impossible: the page store is a shared mapping, which has no copy-on-write |
| Copy a block on the event loop before its first change | Not built alone: it puts a copy of the whole shard into one step |
| The same, with a thread that copies ahead | Chosen. The thread runs while the workers compute |

Copies are limited to a quarter of the memory limit. Beyond that the event loop waits for the disk,
but for at most 0.5 s per block, because the same loop answers the failure detector.

## Cost

`tidemark-bench --size 256MiB --steps 40 --work-factor 4` on 4 nodes on loopback, alternately without
snapshots and with `--snapshot-interval 0.001`, which wrote about 220 MiB in every second step. The
machine was busy: a load of 90 to 100 on the 16 cores that the runs could use.

| Priority | Median step without, ms | While writing, ms | CPU without, s | While writing, s |
|---|---|---|---|---|
| Normal | 164, 180, 112 | 190, 151, 135 | 15.4, 14.8, 15.9 | 19.8, 19.5, 20.2 |
| `nice -n -15` | 100, 104, 95, 91 | 135, 115, 110, 110 | 15.8, 14.6, 13.5, 13.8 | 21.6, 18.2, 19.1, 19.7 |

At raised priority the slowdown was 10 to 35%, so these runs miss the target of 10%; one step took
1.09 s, for an unknown reason. A snapshot cost 0.13 to 0.21 s of CPU time, and there was no idle core
to absorb it.

The same commands at normal priority, with 28 cores and a load of 11, wrote 11 to 13 snapshots per run:

| | Without snapshots | While writing |
|---|---|---|
| Median step, ms | 25.1, 25.2, 24.0, 24.5 | 25.0, 26.3, 28.0, 26.8 |
| Mean step, ms | 25.3, 25.6, 24.9, 25.6 | 25.8, 26.5, 28.5, 27.4 |
| Slowest step, ms | 33, 39, 35, 42 | 36, 36, 40, 38 |
| CPU, s | 20.1, 18.4, 17.0, 18.1 | 20.6, 21.0, 21.6, 21.2 |

The median slowdown of 7% meets the target; one of the four pairs, at 17%, misses it.

A wrong guess was that the event loop stalls when it freezes the pages, because it finishes their
pending diffs. That takes 0.1 ms for 270 blocks (`--verbose`).

### Second measurement

On 14 cores, comparing steps per hour instead of median steps, the target is missed. Means of four
alternating runs of 46 steps; "pooled" takes the copies from huge pages and writes 8 MiB at a time.

| Writer | Steps per hour | Snapshots | Additional CPU per snapshot, s |
|---|---|---|---|
| No snapshots, first and second series | 94,400 and 96,500 | 0 | |
| Buffered (kept) | 81,100 | 14.8 | 0.34 |
| Buffered, disk thread at `nice` 10 | 81,600 | 15.0 | 0.34 |
| `O_DIRECT` | 82,900 | 9.3 | 0.38 |
| Buffered, pooled (second series) | 78,300 | 13.3 | 0.55 |
| `O_DIRECT`, pooled (second series) | 82,800 | 17.5 | 0.14 |

`perf` put 17% of all samples into the page cache's write, `fsync` and `unlink`, so the guess was that
direct I/O would remove the slowdown. It removed the CPU time and not the slowdown. What remains is
probably the copy of every block within one step, beside a solver that is limited by memory bandwidth;
that was not confirmed. Direct I/O also gives up the page cache as a buffer for a slow disk, so it was
not kept: commit "Try direct I/O and a lower priority for snapshot parts" (`4b895ae360eb`). Pacing the disk thread
would spread the same cost over more steps, and delay the snapshot that precedes a time limit.

### Where the time goes

`bench/run_snapshots.py loopback --nodes 4 --size 256MiB --steps 40 --work-factor 4`, three pairs of 52
steps each, with temporary timers and with the writer disabled. The load was about 22 on 32 cores.

| Writer | Mean step without, ms | While writing, ms | Snapshots | Delay per snapshot, ms |
|---|---|---|---|---|
| Complete | 28.1 (27.0 to 28.3) | 35.7 (34.6 to 36.0) | 15 | 26 |
| Copies only: no checksums, and one block written | 27.4 (27.1 to 28.1) | 31.7 (30.7 to 32.0) | 18 | 12 |

| Suspect | Measurement | Verdict |
|---|---|---|
| Copy-on-write on the event loop | 2.8 ms per node in a whole run | Not the cause |
| Page faults on fresh buffers | 1,500 per part of up to 15,700 pages | Most buffers are reused |
| The background copy | 12 ms of CPU time per part | Half of the delay |
| Checksums, page cache, `fsync` and `unlink` | The difference of the two rows | The other half |

A `memcpy` loop on the same cores, at a higher load, reached 11.4 GB/s with one thread, and 22.7 GB/s with
both 4 and 12. The solver changes most blocks in every step, so about 230 MB must be copied within one step, and
the four copiers saturate the memory for 10 ms. That roofline is close to the 12 ms of the copies alone,
and a third of a step: even a free writer stays under 10% only with a snapshot in every fourth step at most.
This fits the earlier result that direct I/O wrote more snapshots at the same slowdown. A control run
without the `memcpy` was too noisy to use, at 5 to 62%.

On `gigabit` with 8 nodes, two series gave 9.9% (4.2 to 15.6%, two pairs) and 12.2% (3.8 to 19.2%, three pairs,
at a load above 100): 11 ms per snapshot, in steps of 60 ms. All nodes shared one memory bus and one disk there.
The writer was left as it is. The remaining gain is the second half, by direct I/O from pooled copies.

### On an idle machine

The same command with all 32 cores free gave 1.5% (1.0 to 8.2%) with 9 snapshots per run, and `gigabit`
with 8 nodes gave 2.2% (1.9 to 4.6%), where it had given 12% at a load above 100. So most of the slowdown
above was competition for cores, and the memory's roofline was measured too low, beside other jobs.

## No file is overwritten

An evicted node may continue at any later time. With a fixed name such as `manifest.json`, or with a
generation counter, it could replace a good generation by one whose parts are gone. Names therefore
hold the barrier count and a checksum or random number, and a cleanup touches only lower barriers and
keeps the newest intact generation among them.

## Agreeing on a generation

At first each node applied the same rule to the directory; the coordinator
[now chooses](snapshot-local-disks.md). Only damage that every node sees leads to the
previous generation; an I/O error is a refusal.

- Verifying all pages on every node would read the snapshot once per node. Nodes verify the indexes,
  0.01% of the size, and a page when they restore it. A corrupt page is thus a refusal.
- Deriving the job's key from the chosen generation would keep disagreeing nodes apart, but also
  exclude a restarted node, which finds a newer generation. Instead each protocol message of a resumed
  job carries 16 bytes that name the generation from which pages were read.

## Two jobs in one directory

A resumed job accepted every manifest in its directory, so two of them removed each other's generations.
A lock cannot span hosts and outlive a failed coordinator, and an owner file would let a job that was
started by mistake take the directory. Instead a coordinator refuses to publish if a manifest has another
`job_id` and a later barrier than the one from which its job resumed. The exception is a generation that
was present when the node started and is damaged: the resume skipped it. The first job to publish wins.

One gap remains: a host with only some parts cannot tell a skipped generation from a concurrent one that
preceded its own restart. A job that ended during the other's first snapshot removed that snapshot's
parts as abandoned; it now cleans up only a directory whose newest manifest is its own.

## Checks beyond the tests

On a 64 MiB flood, with the serial checksum as the reference: a `tmpfs` that filled up during the
third snapshot; nine kills of a node when the first node began to read pages; and 23 snapshots with
`--memory-limit 64M`. Power loss is in [snapshot-local-disks.md](snapshot-local-disks.md).
