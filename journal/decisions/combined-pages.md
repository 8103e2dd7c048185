# Pages that every node uses

**Problem.** The flood solver's boundary counters are packed into a few pages, which every worker
writes twice per step under different locks. Each write cost the home a staged diff, a seal, its
acknowledgement, a commit notice and a collection message, and each acquire a fetch. In the hot-page
benchmark the home sent 333 messages per step, against a median of 14. At 1,000 machines one counter
page has 128 writing nodes, which is about 7,000 messages per step on one core (an estimate).

## Options

| Option | Verdict |
|---|---|
| Relay the home's barrier updates through a tree | Fixes the fan-out only; the seals and fetches of lock releases remain |
| Batch home-bound messages along a per-home tree | Combines only messages that coincide, and adds hops to every release |
| Send diffs with lock grants, and merge them along the barrier tree | Chosen |

Only the last was built. P1 needs nothing from the home, because the writer's backup has the diff.

## Design

Mixing sealed and carried diffs on one page loses updates: a carried write reaches the home at the
barrier, after a later sealed one. So a page is either combined or not for a whole barrier period, on
all nodes, and its home is frozen meanwhile.

A list of diffs would grow without bound in a program that stops using barriers. `WriteRuns` keeps the
latest stamp of each byte, so its size is bounded by the pages, and merging is idempotent.

Replay needed a second watermark. One interval can have a sealed and a combined part for the same
home, so the per-rank interval watermark would skip the combined part. Homes keep the stamp up to
which they have applied combined writes. It must come from the root: a home's own Lamport time can
exceed the stamps of commits that follow the barrier.

Every node holds every combined page, at most 32. Subscriptions would save bytes, but bring back the
first fetch by every node.

## Results

The simulator passed 20,000 seeds on the first attempt, 7,332 of which combined pages.

One-core machines, 4 workers and 4 MiB each, 150 steps; one run per row:

| Machines | Step p50, ms | Messages per step, median / busiest node | Coherence kB per step, median / busiest |
|---|---|---|---|
| 16 | 67, 72 (two runs) | 73 / 85 | 18 / 29 |
| 64 | 77 | 70 / 82 | 34 / 58 |
| 256 | 81 | 69 / 82 | 53 / 144 |

The same sizes were not run without combining, so its gain in time is unknown. The steps before a
page is combined still reach its home directly: the busiest of 256 nodes had 202 connections, against a
median of 32.

## The steps before a page is combined

Pages were proposed only every `migration_period` barriers, after writes in two periods, and each epoch
started with none. Messages of the busiest of 1,000 simulated nodes
(`tidemark-simulate-scaling --workloads hot-page`; a steady step has 26 to 30):

| Version | Recovery | Hops | Next step | Mean of the 8 steps after it |
|---|---|---|---|---|
| Before | 113 | 38 | 5,502 | 2,540 |
| Propose at every barrier; 8 writes in one period suffice | 113 | 38 | 5,524 | 30 |
| Also restore the combined pages during recovery | 131 | 46 | 30 | 30 |

A hint that is proposed at the epoch's first barrier was not built: it leaves the same one step as the
second row. Restoring costs a third pass over the tree, and only if some node had combined pages. Two
cases needed care:

- A rank may have staged a delta record, which `WriteRuns` cannot hold. So only a page's home selects
  it, from the pages that were combined, and thus unpinned, on that node.
- Pages are now combined while shards are copied. A commit moves staged combined writes into the
  header, but a joining replica may not have their block yet. So those diffs are logged again when the
  epoch starts. Without that, 5,000 random seeds still passed; `combined_page_tests.cpp` fails.

The first step of a job remains: 8,158 messages at 1,000 nodes, because all nodes fetch and write the
page before any barrier. Removing it would need a declaration by the program, or fetches and seals that
are relayed along a tree.

## Why coherence bytes grow with the job

The broadcast was blamed for all of it, wrongly. The median node is a leaf of the tree and broadcasts
nothing. Its bytes are the strips' boundary rows, and with constant work per machine a row grows with
the square root of the machines. One run each, with 4 workers per node:

| Nodes | Grid | Coherence kB per step, median / busiest |
|---|---|---|
| 16 | 64 MiB | 13 / 21 |
| 16 | 256 MiB | 22 / 30 |
| 64 | 256 MiB | 26 / 49 |

The broadcast fits the busiest node's excess, which is about 100 bytes per counter: 23 kB with 256
workers and 400 kB with 4,000. It is bounded by the fan-out times 32 pages, about 1 MB per barrier, and
was left alone. Sending a subtree only the pages that it uses would need a subscription per page, and a
fetch from the frozen home for each new user.

## Subscriptions

The tree's fan-out later rose from 8 to 32, which made that broadcast four times as large. With 4,000 workers, the root and each inner node would send
about 1.8 MB per barrier (computed from 14 bytes per counter), on links of 57 to 200 MB/s.

| Option | Verdict |
|---|---|
| A smaller fan-out for large releases | Not built: each level adds a hop, and hops dominate on real machines |
| Send the unused diffs after the release | Not built: the same bytes, on the core that computes |
| Send a subtree the pages that its workers hold now | Not built: a page that all nodes read every tenth step would cost its home a fetch per node each time |
| The same, but a node stays subscribed while the page is combined | Chosen. A home serves each node about once |

A node withholds diffs only if it would otherwise send more than 128 KiB, so small jobs are unchanged. A late user takes the home's contents of the last barrier,
and applies the writes that grants have brought since. Without that last step, `LateUserFetchesAWithheldPageAndKeepsTheWritesOfItsGrant` reads an old value.

Bytes that the busiest node sends and receives per step, from `tidemark-simulate-scaling --workloads counters`, which is deterministic:

| Nodes | Before | After | Median node, before | After |
|---|---|---|---|---|
| 256 | 151,838 | 117,319 | 4,885 | 2,813 |
| 1,000 | 567,070 | 141,157 | 17,117 | 2,873 |

The simulator passed 12,000 seeds, of which about 1,200 fetched a withheld page. The gain in time was not measured alone. The root still receives and merges every counter.
