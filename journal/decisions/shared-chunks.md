# Libraries in checkpoints, once per node

## Problem

A process image has its libraries by value, so that a restore opens no file of the program. They were 10.3 of each checkpoint's 10.75 MB in the flood
benchmark. Two nodes with 64 workers each held 1.44 GB apiece for a grid of 8 MiB, and the first commit waited for 1.42 GB of transfers.

## Options

| Option | Verdict |
|---|---|
| Omit the libraries, and map the files again | Rejected: an upgrade, or another host's copy, would lose the rank |
| The image refers to a store of the node | Not built. It also saves the worker's write, but every restore and every snapshot would need that store |
| The node finds the read-only data records of an image, and keeps them in a pool by their hash | Chosen. Workers, restores and snapshots see the same files as before |
| The same, with holes punched into the worker's file | Not built: ext4 and XFS first write a punched range to the disk (from reading), and a snapshot may be reading the file |

The node copies the other bytes into a sparse file, and closes the worker's. It does so only if they are at most twice the chunks; otherwise only the
backups save space. A replay fills the holes again, or gets a copy in memory if the disk is full. The image's own checksum covers the result.

A part first travels with only the keys of its chunks. A backup that lacks one says so, and gets that part again. So no node tracks what another one has, across
epochs, evictions and freed checkpoints. A backup usually has the chunks from its own ranks.

## Measurements

`tidemark run --nodes 2 --workers 128 --report r.json -- tidemark-bench --size 8MiB --steps 5 --warmup-steps 0 --plain`, on one loaded machine:

| One run each | Before | After |
|---|---|---|
| Checkpoint bytes sent by both nodes | 1,421 MB | 224 MB |
| Highest disk use of each node | 1,437 and 1,437 MB | 301 and 475 MB |

About 1.7 MB of each checkpoint remain. With one worker per node, 4.4 MB travel instead of the two checkpoints' 22.4. The load of 80 to 170 allowed no timing.

## Not done

- Each worker still writes its whole image to the page cache, so the peak depends on how far the workers are ahead of the node's disk thread.
- Commit checkpoints share nothing on the rank's node, because the worker extends their file. They already travel as changes to the previous one.
- The images of a snapshot still contain the libraries once per rank.
