# Replicating a step by running it again

**Outcome.** Shadows were removed; `78710e6` has them with their manual, tests and benchmark. On 16 machines,
`--replication replay` takes 0.09 s per step and shadows took 0.38 s. Replay also needs no change to the program,
no second process per rank, and never runs a kernel's effects twice.

**Problem.** On a 1 Gbit/s link, a step of 64 MiB per worker computes for 11 ms and sends for 117 ms.
The backup already holds the strip, so it can compute the bytes itself. Safety must not depend on the
kernel being deterministic.

## Design

| Question | Chosen | Rejected, without building it |
|---|---|---|
| What is compared | The hash of each page's encoded diff record, below the protocol. The backup's protocol receives exactly the worker's records, so the log, the commit and recovery are unchanged, and only `RecordElider` and `RecordVerifier` matter for safety | A new log entry with hashes of page contents. It saves the shadow's encoding, but the backup would have to make a diff at the entry's position in the log. One hash per block: a strip's edge block always has a shared page, which would cost 256 KiB per edge and array |
| What a shadow is | `libtidemark` in another process of the executable. The node answers its fetches from the backup replica, so it has the worker's tuned write tracking and pinned twins | A private mapping of the replica, which needs a copy-on-write fault per 4 KiB page (350 ms per strip in the starting measurements). A fork of a local worker, after which OpenMP hangs |
| How it starts | The library's constructor redirects `__libc_start_main`, so static constructors run and `main` does not | Running `main` up to `tdm_init_worker`, which would repeat the program's and its wrapper's side effects |
| How it stays current | The primary lists the pages that the worker has fetched, had invalidated or written without a match. The worker sends those that the replica lacks with the call. A wrong page only causes a mismatch, which lists it again | Making the shadow a subscriber in the protocol |
| Which hash | GHASH with a random key, whose collision bound holds for records that differ in two last bits, as those of a nondeterministic sum do | XXH3-128: its accumulator cancels such a pair with a probability of about 2^-32 |

The node copies a shadow's records before it hashes them. Otherwise a stray pointer in the shadow could
change verified bytes.

## Measurements

8 nodes on an idle 32-core machine, `gigabit`, 100% wet; median step in ms.

| Grid | `partner` | Default path | Shadows | Replicated per node and step |
|---|---|---|---|---|
| 128 MiB | 70.7 | 34.8 | 16.6 | 0.15 MB, from 3.5 |
| 512 MiB | 282 | 134 | 53 | 0.32 MB, from 13.8 |

The roofline is two kernels, which take 3 and 11 ms each in `partner`. With one core per worker,
the processor time divides into kernels 22%, encoding 23%, applying 20%, hashing 11% and the operating
system 14%. On one machine the 8 nodes also share a memory bus: a step moves an estimated 3 GB, which
at 53 ms is the rate that the kernels alone reach.

| Change | Gain by itself |
|---|---|
| `uncompressed` records in place of `fastest` | A loss: 80 to 84 ms against 66 to 78 (4 nodes, busy machine). The hash and the copy have twice the bytes |
| `smallest` records | A loss: 78 to 82 ms |
| As many encoding threads in a shadow as in a worker | None (56 to 61 ms against 55 to 60) |
| Poly1305 in place of GHASH | Not built: 4.7 against 3.3 GB/s on records of this size would save 3% |

## Choosing between the two ways

Each rank decides alone, but a barrier waits for the slowest, so **one wrong decision removes the whole
gain**. All faults of the first selector were of this kind.

| Fault | Seen as | Fix |
|---|---|---|
| Two calls were taken as warm-up | A new shadow needs four, the fourth to collapse huge pages; 5 of 8 ranks gave up | Four calls are not charged |
| The fastest direct call decided whether to try shadows | In 5 of 6 runs one rank stayed direct: 31 ms in place of 17 | The shortest computation and the shortest total, of any call; a threshold of 15% in place of 25% |
| A fixed timeout | On real machines a new shadow needed 1.2 to 2.4 s to fault its pages in. It was killed up to 18 times per node | The timeout restarts while the shadow stages records |
| A rank compared only its own calls | Suspected at 48 GB, where 3,947 steps per hour stood against 8,061 with `--shadows always` | It also compares the periods between calls, which all ranks share. This alone gave 4,078, so it was the wrong guess |
| The comparison began while the homes were moving | The real cause: 31 and 45 of 256 ranks, in two runs, had no page of their own yet, gave up after two calls, and charged the migration to the shadow | No comparison while most records are masked: 7,454 to 8,336 |

Comparisons start at multiples of a power of two of the barrier count. If 256 ranks each made a direct
call at their own time, every step would contain one.

Wrong guess: that the cheapest encoding would be the best when nothing is sent.

## 48 GB

[earlier-performance.md](../measurements/earlier-performance.md#48-gb-on-64-machines) has the rates. A step takes 0.44 to
0.47 s, against a roofline of twice `halo`'s 78 ms. Each machine sends 2.9 MB instead of 96, so the link
is idle and the slowest machine's cores are the limit. The next gain would be to hash the pages instead
of their records, and so to drop the shadow's encoding and the backup's decoding, about a fifth of the
processor time by the profile above.

## The independent check

A reviewer who had not written the module ran programs in three languages and the whole fault suite
through shadows, and found one serious fault: a thread that synchronized during another thread's
kernel encoded into the same buffer, which corrupted diffs. Flushes are now serialized. Smaller ones:

- An executable that was replaced during the job ran as a shadow, with its `main`.
- Static destructors ran in a shadow that exited.
- The memory limit was checked only at a shadow's start, and the node trusted a shadow's block numbers.
- An expired timer could replace that of a later call.

A shadow that overwrites its staging arena was considered only by reading the code.
