# What a snapshot sends, and what waits for it

## The problem

With a snapshot on local disks every 20 s, the main job (48 GB, 64 machines, plain rows) made 60% of its steps. A snapshot of 4 GB on 1,000 nodes took 13 to 32 s.
Only the end of a snapshot was logged, so `--verbose` first got a timeline.

## Where the time went

One run on 64 real machines, two snapshots, before the changes below. A machine has about 475 MB of nonzero pages and 52 MB of images. Its disk writes 1.1 to 1.5 GB/s, and its link
carries 70 to 390 MB/s.

| Phase | Measured | Limit | What waits |
|---|---|---|---|
| Deferred pages are copied into the replica | 0.56 and 1.08 s on average, at most 1.9 s | None is needed | The protocol thread, and so every rank |
| Each rank writes a checkpoint with its pages | 0.33 and 0.38 s on average, at most 1.0 s | 0.02 s, for the private memory | The ranks. The longest step took 2.5 s |
| Parts and images are durable | 4.6 s on the last machine | 0.5 s | Nothing |
| The manifest is on all disks | 0.2 s | | Nothing |
| Second copies (527 MB), beside the checkpoints' transfer (535 MB) | Half of the machines after 9.5 s, 90% after 14.7 s, the last after 20 s | 4 s on the median link and 7.5 s on the slowest, for the copies alone | Steps took 0.23 to 0.33 s instead of 0.15 |

The median machine was idle or polling for 41% of the transfer, and a sixth of the machines had 20 to 35% steal time. So the slowest machines and links set the step.
Half of the bytes served no purpose: the snapshot discards the pages of the checkpoint.

An earlier run had one step of 29 s, with its snapshots on a loop device. This run, on the root disk, did not repeat it, and its cause is unknown.

## Changes

| Change | Gain by itself |
|---|---|
| The cut's checkpoint has no pages, and only the snapshot gets it. The rank's input log continues, as it does while a checkpoint is in transit. [After an event](../bugs/snapshot-image-hides-event.md) it stays a regular one | 165 to 14 MB per rank; a pause of 0.44 to 0.55 s became 0.04 to 0.06 s; 340 to 170 MB on the link per snapshot |
| The snapshot reads deferred pages from the worker's view, on its own thread | The protocol thread stood still for 0.27 s at a first snapshot of 149 MB, and now for 0.001 s. The replica no longer keeps those pages for up to 1,024 commits |
| All copies to a node share a window of 512 KiB for `--snapshot-interval`, and otherwise 4 MiB. Each file had 2 MiB, which is 10 MiB with four ranks | See below: little with one rank |
| A request to many nodes is relayed with a fan-out of 8, and so is the plan of a resume | The manifest has 650 bytes for a node with one rank. From that, the coordinator of 1,000 nodes and 2,000 ranks sent about 1.1 GB, or 8 s of its link, on the lane of the barriers. It now sends 9 MB. **This is computed**: with 80 local nodes the manifests are too small to matter, and both builds took 8 to 9 s on four cores |
| The manifest lists the parts by node | A resume on the same hosts asks each node for its own part, where each used to verify the copy too. Not timed |

Together: three nodes with one rank each, 600 MB and 400 steps of `tidemark-bench --plain`, links of 75 MB/s with a round trip of 3 ms, and `--snapshot-interval 6`, on four cores
of a busy machine. The runs alternated, and all checksums were equal.

| | Before | After |
|---|---|---|
| Seconds | 50.4, 54.4, 55.6 | 35.8, 37.6, 36.9 |
| Without snapshots, one run | 29.3 | 30.3 |
| Snapshots | 7 | 5 |
| Seconds lost per snapshot | 3.0 to 3.8 | 1.1 to 1.5 |
| Longest step, s | 0.52, 0.58, 0.67 | 0.19, 0.21, 0.21 |
| MB sent per node | 2,370, 2,550, 2,650 | 899 |

A stop of the same job took 7.0, 6.9 and 6.7 s before, and 3.8, 3.9 and 3.7 s after.

On another and slower group of 64 real machines, one run each, 412 steps took 124 s with `--snapshot-interval 20` and 113 s without. The longest step took 1.3 s against 0.9 s, and the
freeze 1 ms. Two snapshots completed, after 21 and 46 s. Half of the copies were durable after 10 to 12 s and 90% after 15 s, but those from and to one machine needed up to 41 s.

**The cost.** A snapshot no longer shortens the next replay, which only `--max-replay-time` bounds. The copy of a periodic snapshot gets at most 512 KiB per round trip, as a checkpoint does, which probably
lengthened that slow machine's tail. The snapshot can be resumed from as soon as its manifest is durable, 2 to 3 s after its barrier.

## The window

The guess was that the steps wait in the link's queue, and that a smaller window would remove most of the loss. It only spreads it. The same job, six snapshots for each row:

| In flight | Snapshot, s | Step during the copy, ms (70 otherwise) | Lost per snapshot, s |
|---|---|---|---|
| One chunk of 2 MiB | 4.1 to 4.4 | 105 to 118 | 1.3 to 1.7 |
| **Two of 256 KiB** | 3.8 to 4.1 | 100 to 114 | 1.1 to 1.4 |
| One of 256 KiB | 5.9 to 7.2 | 89 to 114 | 1.2 to 2.4 |
| Four or eight of 256 KiB, three snapshots each, with 80 ms otherwise | 3.0 to 3.7 | 155 to 248 | 1.5 to 2.6 |

A larger window finishes sooner and costs the job more. At first only a stop had it. After the run with the slow machine, every snapshot for which somebody waits got it.

## What stands in the way

- **The second copy.** It needs the link for 4 to 7.5 s at 48 GB, in which steps take half as long again. A shared directory has none. Compression was not tried, because the slowest
  machines lack processor time.
- **The images.** Each has the program's libraries, 11 MB for a small one. With 2,000 ranks they are 22 GB, beside a grid of 4 GB. Storing them once per node needs another format.
- **A resume moves the pages twice.** Each backup gets its shard, 2.0 s in the job above, and then the first step logs every page that it fetches, 3.0 s. Each is near the link's
  limit of 2.1 s. The interval then has to pass, and the snapshot to be copied.
