# Pages with several writers at 750 MB per machine

**Problem.** On 16 four-core machines with 12 GB, `rows` took 0.7 to 1 s per step, `tiles` 2.7 s and
`columns` 42 s. The protocol had seven ways to move page changes, and no module owned them.

All times below are single runs of 10 to 40 steps on such machines, whose speeds differ by up to a factor
of 2. Some ran beside another job on the same physical hosts, which slowed a step by up to 60%. Trust only
larger differences, and the byte counts.

## Layers first

`src/protocol` became eight targets. `Endpoint` gives a layer read-only views and its own messages, in place
of the shared `Context`. `Home` became `Sequencer` and `Publisher`, and `Barrier` calls a list of
`BarrierParticipant`. The simulator's traces of 500 seeds in each of its three modes were identical before
and after. That needed one preparation: seeds chose messages by their index in the variant, and now choose
by name.

## What each step gained

| Code, cumulative | `rows`: launch to steady steps, s | `tiles`: step, s | `columns`: step, s |
|---|---|---|---|
| Only the cache's cap of 256 MiB lifted | 31 | 2.9 | 37 to 61 in the first three |
| Prepared diffs, range notices, first-writer moves, batched messages, no early diffs | 24 | 2.3 | 26 to 37 in the first three |
| [Strided read-ahead](worker-read-ahead.md) in the workers | not run | 2.1 | 16 |
| jemalloc, and homes taken from a region of equal size | 13 | 1.45 | 7.5 |
| Small diffs applied by background threads (reverted) | not run | 1.55 | 6.9 |

The changes within a row were not timed apart. Their reasons:

- **Prepared diffs.** A diff for another home went to the writer's backup, and after the commit to the
  home's backup, during the next critical section. Now only the home's log has it. Small intervals keep the
  outbox, which saves them a round trip. With `tiles`, a node replicates 115 to 140 MB per step, against 99
  with `rows`.
- **Range notices.** A column worker's interval had a notice for each of 23,000 blocks, and lock chains
  spread them to all nodes. The log overflowed, and unchanged pages were fetched again.
- **The home map** had a tree node for each run of pages and stopped at a million runs. `columns` has 3
  million pages at this size. `HomeTable` takes 2 bytes for each.
- **First-writer moves** need a second pass over the tree, because a home can arrive at a barrier before
  other nodes have sealed. The weight of a write has a random part; otherwise the fastest worker takes every
  page that it shares.
- **Early diffs** were removed without a new measurement. They had [gained 10% and lost 8%](page-pushes.md).
- **jemalloc.** `_int_malloc`, `mallinfo` and their helpers took about a third of the node's time in a profile of
  `columns`, in one arena that all threads shared. With homes taken from equal regions in the same build,
  a step at 3 GB went from 4.8 to 3.3 s. Huge pages for its heap changed nothing (3.3 and 3.5 s).

## The remaining gap

With `columns` a node sends 349 MB per step, 3.5 times the bytes of `rows`, which takes about 3 s on these
links. It also handles 92,000 stages and 187,000 prepared diffs of under 1 kB, in about 2.5 s on one thread.
The phases of a step follow each other: updates 1.3 s, refresh and computation 1.1 s, the transfer 1 s, a
chain of commits 2.3 s, and the wait for the slowest machine 1.5 s.

Not built, in the order of their expected gain:

1. Merge the diffs of one machine's workers, and keep the node's tables by ranges of blocks. The cost is per
   diff, and no single function has more than an eighth of it.
2. Delta records for shared pages, since built as [checked records](checked-records.md).
3. Read ahead from several homes at once. Four column readers start at the same home, and reach 37% of the
   link rate.

## Failures

- The simulator found four mistakes in the new code: prepared and outbox diffs
  lost their order within one message; two kinds of valid copies escaped the second notice of a range (a
  partial image, and a worker's copy of an evicted page); and, in 1 of 100,000 seeds,
  prepared diffs of an earlier epoch survived on a backup and were applied with their interval.
- The same sweep found an older one. Writers keep combined writes until the barrier after next. If the page
  stopped being combined and moved meanwhile, a recovery replayed them at the new home.
- The first run on real machines ran out of memory. Trimming the heap allocated its free space to release
  it, and did so anew in each arena that etcd's threads had created, up to 2.5 TB. Local jobs have no such
  threads. jemalloc replaced that code.
- Wrong guess: that the cap on the cache was the main cause. Without it `columns` was as slow, and its
  machines were 80% idle, waiting for fetches of three pages.
- Wrong guess: that `tiles` became faster after 18 steps because workers dropped unused pages. Another job on
  the same hosts had finished its start.

## The all-gather

An array whose words all change by one has tiny delta records, so its pages counted as slightly changing, and
were combined at a cost for each of 1,024 runs of bytes. The policy now measures the masked record, and a
combined page returns to its home when its writes become large.
