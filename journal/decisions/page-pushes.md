# How changes reach the nodes that cache a page

**Problem.** At a barrier, each home sent whole pages. `columns` took 10.6 and 13.4 times the step time
of `rows` on `loopback` and `gigabit`, `tiles` 3.6 and 5.5 times, and `sparse` sent 49 MB per step for
197 kB of changes.

All runs have 8 nodes with one worker each, on 14 cores of a 32-core virtual machine whose other cores
were overloaded (load average 40 to 250). There `rows` on `loopback` took up to 2.7 times as long as
on the idle machine. Bytes do not depend on the load; compare times only within a table.

## The roofline of a page-based system

A node cannot tell which bytes of a page its worker reads, so it must receive every change of every
page that it holds, and one backup's worth besides. In units of the bytes of `rows`, it receives
k = (wet cells in the pages that it holds) / (its own wet cells): k - 1 as a cache and 1 as a backup.
From the benchmark's terrain and partition, with a halo of one cell:

| k, mean / busiest node | 128 MiB (`gigabit`) | 512 MiB (`loopback`) |
|---|---|---|
| `rows` | 1.01 / 1.01 | 1.01 / 1.01 |
| `columns` | 4.6 / 5.4 | 3.0 / 3.4 |
| `tiles` | 2.2 / 2.8 | 1.7 / 1.9 |

Where the link sets the step time, the target of 2.5 is therefore below the roofline of both layouts at
128 MiB. k falls as the grid grows.

## Options

| Option | Verdict |
|---|---|
| The home encodes a delta against the last pushed version | Needs a second copy of each shared page at the home, and one encoding per reader, because each reader has applied its own diffs. Not built |
| The home forwards the diffs (*patches*), `0c278a1` | Chosen |
| Writers send their large diffs directly, when they stage them (*early diffs*), `a3abf1c` | Chosen |
| Readers prefetch, `66b41b2` | Removed in `a578d59` |
| Foreign writers send deltas against a pinned version | Would save up to 37% of all their bytes. But the outbox must be replayable against any version of the page after the writer has died, and two writers may share a word (I4). Not built |

**Patches.** The home logs the diffs of pushed pages between barriers (`DiffLog`), and sends each node
those of the other nodes. A node has applied its own diffs before diffs with lower versions arrive, so
it keeps them and applies them again in version order. Otherwise racing writes would leave its copy
different from the home's for good, and a later store of the copy's value would produce no diff. A copy
that is exact can also take the delta records of the home's own rank. A temporary check compared every
patched copy with the home's page in 200,000 simulator seeds.

Wrong guess: that a barrier's image is always installed. A returned lock token can bring a notice from
after the barrier first. The image was then refused, and the next patch was applied to the outdated
copy. The simulator found it after more than 60,000 runs without a failure (`a6f1190`).

**Early diffs.** A seal's acknowledgement names the readers, and the rank's next diff of these pages
goes to them too. The home's patch then refers to that copy. Only the home decides what is applied, so
a wrong prediction costs bytes and nothing else.

| `gigabit`, 128 MiB: coherence MB per step, mean / busiest node | Whole pages | Patches | With early diffs |
|---|---|---|---|
| `columns` | 15.1 / 21.5 | 12.8 / 18.3 | 12.9 / 15.3 |
| `tiles` | 4.9 / 6.3 | 3.5 / 4.6 | 3.5 / 5.4 |

| Median step of each run, ms | Patches | With early diffs |
|---|---|---|
| `gigabit`, `columns`, 128 MiB | 310, 308 | 260, 277 |
| `gigabit`, `tiles`, 128 MiB | 124 | 118 |
| `loopback`, `tiles`, 512 MiB | 155, 183 | 174, 164 |

Early diffs gain where each node has its own link, which is otherwise half idle until the barrier.
They lose 8% where all traffic shares one bottleneck (the relay in the next table), probably because
the commits then wait behind them.

## Push against prefetch

With prefetching, a home sends only the page numbers at the barrier. Each node invalidates these pages
and requests those that its workers hold, in one message per home; the reply has the same patches.
Median step of three alternating runs at 32 MiB, in ms:

| Setting, layout | Push, with early diffs | Push | Prefetch |
|---|---|---|---|
| `loopback`, `rows` | 8.7, 8.9, 11.3 | 8.7, 7.7, 8.6 | 9.2, 8.6, 8.4 |
| `loopback`, `tiles` | 23.6, 24.6, 22.8 | 21.6, 24.1, 22.7 | 26.7, 25.5, 24.1 |
| `millisecond`, `rows` | 25.0, 24.8, 23.3 | 23.6, 25.1, 23.6 | 25.1, 25.8, 24.7 |
| `millisecond`, `tiles` | 70.9, 70.0, 65.4 | 64.2, 65.0, 60.2 | 63.4, 60.5, 58.8 |

`rows` has no early diffs at this size, so its first two columns show the noise. Prefetching adds a
round trip, about 1 ms of 24 with `rows`, and 3 to 6 messages per step. It saved no bytes, because
workers drop unused pages and their nodes unsubscribe. It was 12% slower with `tiles` on `loopback`, but
1 to 7% faster with `tiles` on `millisecond`, where the single relay process carries 25 MB per step; the
cause was not established. Push stays: it wins where latency counts, and only it can start during the
computation.

## Smaller changes

| Change | Gain |
|---|---|
| Pages with a record above 512 bytes are not combined | With `columns`, 32 grid pages had 6 readers and were combined. Their byte runs in `std::map` and `malloc` took about 15% of all processor time in a profile. Not timed alone |
| An acquire with more than 16 stale blocks invalidates them, and the barrier refreshes them | `tiles` on `gigabit`: 121, 121, 126 to 116, 121, 120 ms. `columns` on `loopback` at 128 MiB: 160, 164 to 147, 152 ms. Measured with a threshold of 4 blocks. An earlier attempt gained nothing, because it left the refresh to faults |
| A node revokes a worker's refreshes after 1,024 instead of 32, and the worker probes its use every 64 updates instead of 1,024 | Replaces a periodic remote fetch of every shared page with a local fault. Not timed alone |

## Random access

Half of the fetches of `sparse` were first touches, which no push avoids. With patches it is cheap to
hold a page that rarely changes, so randomly written extents are now fetched whole, like randomly read
ones, and are refreshed from their first change. A fault on one such page counts as use of its block.

| `sparse`, 256 MiB, per step and node | Sent, MB | Fetches |
|---|---|---|
| Whole pages | 48.7 | 2,073 |
| Patches, and whole extents (`cbd9c99`) | 3.3 | 196 |
| Written pages with other readers do not move to their last writer | 3.0 | 132 |
| Missing pages of such a block are fetched together (`0eb41c5`), and sparse random writes predict no others | 1.9 | 42 |

When the array is three times the node's cache, patches often find no copy, and a step still sent
6.8 MB against 11.0 before (6 nodes, 56 MiB, `--memory-limit 256MiB`, one run).

`records` had come to send five times more because the faults of its critical sections, over many
steps, looked like random reads, and each fetched an extent of 2 MiB. They no longer count: 2,830 kB of
coherence traffic per step became 290.

## What remains

Median step of three runs (two for `columns` on `loopback`, in which homes were still moving):

| Setting | `rows`, ms | `columns`, ms | / `rows` | / (k x `rows`) | `tiles`, ms | / `rows` | / (k x `rows`) |
|---|---|---|---|---|---|---|---|
| `gigabit` | 32 | 280 | 8.6 | 1.6 | 117 | 3.6 | 1.3 |
| `loopback` | 47 | 481 | 10.2 | 3.0 | 150 | 3.2 | 1.7 |

k is that of the busiest node. With whole pages, one run on `gigabit` took 32, 457 and 145 ms. On
`loopback`, alternating runs of `tiles` took 162, 165 and 153 ms before and 137 and 135 ms after, and of
`sparse` 1,440 and 230 ms (one run each); both include other changes of the same period. The target of
2.5 is still missed in all four cases.

- **Bytes.** A diff of a shared page is a masked record, 1.6 times the size of a delta record, and it is
  replicated twice: to the writer's backup and to the home's.
- **Order.** The home's backup gets a foreign diff only after its commit, and the home's own next
  acquire waits for that transfer.
- **Processor time.** Each holder copies a shared page to refresh it, copies it again for a twin, and
  compares it, whatever its own part of the page is.
- **`sparse`** spends its time in 4,096 write faults per step, each of which splits a mapping, and in
  copying 20,000 pages for one changed word each. Passing the changed lines to the worker would remove
  the copies.
- **`transpose`** sends exactly its payload once its homes have moved, which takes longer than the
  benchmark's 6 warm-up steps. Its time is spread over socket copies, checksums and applying.

Wrong guess, in [step-time](../measurements/step-time.md): that forwarding diffs would not help these layouts. It saves
15% of the coherence bytes with `columns` and 29% with `tiles`, and all encoding at the barrier.
