# Placement of shards

## Problem

A job stands still while shards are copied, and afterwards runs at the pace of its most loaded node
or link. The planner must therefore balance ranks and backups, copy little, copy over many links at
once, and stop changing things. It may use nothing but the layout and the current configuration,
because any node may have to plan the next one.

## Design

`plan_change` computes a *target* placement from the members and the in-sync replicas, and adds the
target's missing replicas as joining. `plan_completed_copies` has the same inputs, computes the same
target and switches to it. Every change thus takes at most two epochs, and the second copies nothing.

- **Ranks** form contiguous groups, one per active node. A group stays on the node that runs most of
  it, else goes whole to a node without a group, else is spread up to `ceil(workers / members)`.
- **Backups** are chosen in rounds: the last shard of every node, then the one before. The order of
  preference is load, an unused link, and ring distance. On a symmetric layout each round is a
  permutation, so all nodes hold equally many backups, with at most 8 backup peers each.
- When ranks cannot move, the number of incoming copies precedes load in that order. Losing one of 16
  nodes with 4 ranks each causes 8 copies to 8 different nodes.

## Options considered

Only the chosen design and the last one below were built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Store the intended primary in the configuration | Another field for the protocol to ignore; computing it again takes 2 ms |
| Rendezvous or consistent hashing | Balanced only statistically, and with 4 shards per node the busiest link sets the step time |
| Recompute the ideal layout for the present members | One missing node shifts the ranks of up to half of the others |
| Fill the spare in the epoch of the eviction | The first design. The spare received all of the lost node's shards over its one link while the job waited; see [recovery.md](recovery.md) |

## What the tests found

- Backups were at first evened out whenever an empty node was active. With fewer workers than nodes,
  evening out could empty one node and so activate another, and the next change copied again (seed 2371
  of the random test). It now happens only when an empty node receives ranks.
- The metadata shard's backup followed the rule "prefer an unused link". That added a pair of nodes
  whose joint loss ends the job: of 7 nodes, 0, 2 and 4 could not be evicted together, although they
  share no rank's shard. It now reuses a link of its primary.

## Cost

1,000 nodes and 4,000 ranks, three runs on a busy machine (32 cores, load average about 50):

| Step | Time |
|---|---|
| Epoch 1 | 37-39 ms |
| Eviction, completed copies, join | 1.6-2.1 ms each |
| Encoded configuration | 84 KB |
