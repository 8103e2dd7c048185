# The fixed cost of a step

`tidemark run --nodes 2 --workers 32 -- tidemark-bench --plain --size 1MiB`, at 83dced74, on 32 cores with a load of about 150. Times would be noise
there, so these are counts and shares of processor time, from one run each. A count is the difference between runs of 500 and 100 steps
under `perf stat`. `strace` does not serve: a traced rank is unprotected, and takes another path.

| Per worker and step, with its node's share | Count | Processor time |
|---|---|---|
| All | 224 system calls, 24 context switches | 1.33 ms |
| `clock_gettime` | 83 | 0.6% |
| `recvfrom`, `recvmsg` | 22, 21 | 5.3% |
| `sendto`, `sendmsg` | 14, 9 | 6.4% |
| `mprotect`, and the faults and signals that follow it | 21, and 11 signals | 7.4% |
| The protocol thread outside the kernel | | 40% |
| The worker outside the kernel | | 25% |

The protocol thread has 55% in all. Its profile is flat: libcrypto has 2.8%, jemalloc 3%, `memmove` 1.8%, and no function of Tidemark more than 1.3%.

## What that rules out

- **Clock readings outside the kernel** would remove 37% of the calls and under 1% of the time. They enter the kernel because the call log overwrites the vDSO's
  entry. The largest identified caller is `measure_time` in `LiveEngine`. Not changed.
- **A shared-memory ring** between worker and node can save at most the 12% of all socket calls, which include those between nodes, and some of the 9% in the rest of the kernel.

The guess that system calls are the fixed cost was therefore wrong. Two thirds of it is in user space.

## Where the protocol thread's time goes

Shares of the node's samples with 2 nodes of 64 workers, from call graphs: messages from peers 27%, workers' requests 19%, `sendmsg` 8%, `recv` 5%, encryption and decryption 9%,
replies to workers 6%, and serialization 5%. These overlap in part. A worker's step causes 19 to 23 messages, and an encrypted frame costs two AES-GCM texts at each end.

## Fewer messages, and less work for each

| Change | What it does |
|---|---|
| Bundles | The control messages for one peer share a frame of up to 24 KiB |
| Batches | The node handles its ready requests and messages for up to 100 µs before it sends. With bundles, this is one log message for all ready commits, without a change of the protocol |
| Lazy entries | A barrier, and a commit with two diffs, sent the waiting entries of all of the node's logs. Now only a log that an outbox waits for, or that applies a large interval, is sent early |
| Inline diffs | The protocol thread applies the first 32 KiB of an event's diffs, instead of waking an applier |

An otherwise idle 32-core virtual machine ran `tidemark-bench --plain --size 1MiB` with 32 workers. The build was that of `ba197fdd` with a switch for each change, and each of three rounds ran all rows in turn.
All checksums were equal. The node's time is that of all its threads per worker and step, start-up included.

| Changes | 8 nodes: median step, ms | Node, µs | Messages | 2 nodes: median step, ms | Node, µs | Messages |
|---|---|---|---|---|---|---|
| None | 6.9, 6.6, 7.3 | 1,630, 1,567, 1,754 | 19.4 | 14.1, 13.6, 13.4 | 1,036, 970, 982 | 23.2 |
| Bundles alone | 7.8, 7.4, 7.1 | 1,751, 1,706, 1,726 | 19.3 | 12.9, 12.6, 15.9 | 936, 909, 1,068 | 23.0 |
| Batches alone | 8.0, 6.9, 7.1 | 1,706, 1,564, 1,645 | 19.2 | 11.5, 14.3, 13.2 | 831, 964, 945 | 22.9 |
| Lazy entries alone | 8.2, 6.3, 7.0 | 1,751, 1,477, 1,649 | 14.7 | 12.3, 16.2, 12.7 | 908, 1,135, 957 | 16.7 |
| Inline diffs alone | 7.7, 6.1, 6.4 | 1,636, 1,357, 1,447 | 19.4 | 12.1, 17.2, 13.3 | 875, 1,173, 964 | 23.3 |
| All | 6.8, 5.8, 6.1 | 1,426, 1,264, 1,351 | 14.9 | 10.8, 14.0, 11.2 | 771, 948, 807 | 17.0 |
| All, with batches of 400 µs | 6.9, 5.9, 6.1 | 1,450, 1,260, 1,304 | 14.8 | 10.4, 14.3, 12.3 | 711, 924, 813 | 16.9 |

Together they save about 18% of the node's time. **The gain in time of each change alone is within the machine's variation**, and bundles alone were no gain with 4 workers per node, where a peer rarely has two messages.

| Job; median step, ms | None | All |
|---|---|---|
| 3 GB, 2 nodes of 16 workers | 73, 80, 74 | 63, 64, 69 |
| 3 GB, 8 nodes of 4 | 58, 62, 66 | 58, 59, 65 |
| 8 MiB, 2 nodes of 64 | 49, 65, 70 | 44, 44, 55 |
| 8 MiB, 16 nodes of 8 | | 14, 17, 14 |

Four smaller changes are in both columns, and were not timed alone: a combined diff is scanned only in its changed range, a batch of page changes is sized by its first change,
a request no longer costs a `recvmsg` for the worker's process ID, and a worker that does not poll reads no clock for that.

## The root's work at a migration

At each barrier with a move, the root counted every moved page of the job, while all ranks waited. For a home map of 192 GB and 1,024 strips, a separate program measured
235, 225 and 237 ms, and 7, 5 and 4 ms with a count by ranges. Merging the first moves, which every node does, fell from 83 to 91 ms to 3 to 6 ms.

## What stands in the way

The target of 1.5 ms is missed by a factor of 4, and 2 nodes of 16 workers are still 7 to 9% slower than 8 of 4.

- **One thread.** Sixteen workers times 0.8 ms is the whole step on 2 nodes. The same 128 workers are three times as fast on 16 nodes as on 2, so several nodes per host already
  give what several protocol threads would. The launcher does not choose that by itself.
- **Five sequential requests.** The step has two acquires and three commits, each with a round trip to a backup and four wake-ups. No saving of processor time removes those.
- Not built: inline serialization (about 2% of the profile), and a request queue without allocations (about 1%). An idle node's 0.48% of a core is unchanged.
