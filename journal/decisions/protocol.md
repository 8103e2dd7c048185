# The release protocol

**Problem.** Every release must be on two machines after one round trip, about 95 MB per machine must
be encoded and applied in each step, and recovery must have one path. The starting design fixed the
outline: homes, staging, seals and outboxes. This entry records what was decided within it. Except
where a number is given, an option was rejected on paper and not built.

## Seal in parallel with the commit

| Option | Small release | Why not |
|---|---|---|
| Commit at the backup, then send to the homes | 2 round trips | Simplest, with no seal queue, but misses the target of 1.5 |
| The backup forwards to the homes | 1.5 | A handover needs 2 before any processing, and large foreign diffs cannot overlap the computation |
| Seal and commit in parallel (chosen) | 1 | |

Measured with a 1 ms round trip: 1.04 to 1.15 round trips per release, and 1.85 to 1.91 per contended
handover with its data. An early seal blocks its home's queue until the commit is known, so an
interval with a bulk backlog is sealed after its commit. It pays a second round trip, which is small
beside its transfer.

## A shard is a replicated log

Staging, committing, applying, collecting and lock intents are all entries of one deterministic state
machine per shard. A new epoch extends every in-sync replica to the longest log. The first idea was to
mark the other backups as joining after a promotion. With three replicas that loses data: two
machines fail together, the first configuration promotes the second dead one, and the only live copy
has just been declared empty.

## Twins without copies

A private twin for every written page would make four copies of the grid per machine, before any
staged diff. Instead a worker's own home page is *pinned* and serves as its twin. If anything else is
about to change it, the node first saves the old contents and clears the pin; the worker checks the
pin after reading. The node never waits for a worker, which a shared lock would have required.

Delta records need an exact base at both replicas. XOR deltas commute and would need no base in
race-free programs, but give bytes that nobody wrote in racy ones, which breaks P3. Version numbers
would need the backup to keep old pages. The rule that was chosen is local: before anything else
changes a page, each replica rewrites that page's waiting deltas as masked records. Deltas take 0.28
of the page bytes on the flood workload, and masked records 0.44 ([diff-predictors](diff-predictors.md)).

Updating the home page during encoding would save one pass over memory. It was rejected because a
worker killed in that pass leaves the primary replica torn.

## Knowledge per node, not per worker

Vector timestamps and write notices belong to nodes, and workers of one node only mark each other's
pages stale. Timestamps have at most one entry per node that wrote since the last barrier. The price
is eager invalidation within a node, and a race check that needs its own exact timestamps.

Wrong guess: that the newest notice of a page subsumes all older ones. A node's own notice invalidates
nothing in its cache, so the last two writing nodes must be kept. The simulator found it
([simulator](simulator.md)).

The notice bound was first 2,048. Column strips at 512 MiB overflowed it in every step, and each
overflow revalidated the whole cache: 2,500 to 3,250 fetches per node and step. The bound is now
32,768. The gain of that change alone was not measured, and larger grids still overflow.

## One pass for a barrier

A home knows all its seals only when every rank has arrived.

| Option | Cost |
|---|---|
| A second pass over the tree, for the homes' updates | Twice the tree latency, and a round trip |
| Update at every seal | A hot page crosses many times per step |
| Every home writes to every caching node at each barrier | All-to-all messages for read-only data |
| Seal acknowledgements name the outdated nodes, and the tree carries their counts (chosen) | Half a round trip after the release |

The counts make a barrier message grow with the nodes of a subtree, at 8 bytes each.

Pushing pages was chosen over prefetching them, because a prefetch costs a whole round trip after the
barrier and a push half of one. [page-pushes](page-pushes.md) has the later comparison. With row strips at 4 GB on 8 machines, the
steady state had no remote fetch and no repeated page, and coherence traffic was 0.05 to 0.16% of
replication traffic on every node.

## Homes per page

Extents of 64 KiB would put the homes of column strips on random nodes, so the home map has page
granularity, stored as runs. It lives in a metadata shard and not in the membership store, so that a
store outage cannot stall a migration. A region starts as equal contiguous parts, which is nearly
right for row strips: 8,000 of 131,000 pages moved at 512 MiB. At 48 GB most pages move; see
[first-writes](first-writes.md).
