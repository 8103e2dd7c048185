# Forming and ending a job

## Problem

No machine is special, there is no all-to-all traffic, and a healthy job must not need the store. Yet
all nodes must start from one configuration and exit with one status, also while the store disappears
because the nodes that run it are exiting.

## Design

`MembershipMachine` has no I/O or clock. `MembershipService` connects it to the transport, a timer and
a store thread; the tests connect the same code to a seeded model of all three.

- **Formation.** Announcements merge up a tree of fan-out 8. A node whose parent is absent finds any
  lower node, so everything reaches the lowest one that started. Announcing to node 0 directly is
  simpler, but 1,000 connections do not fit its limit of open files. Two other funnels remained in the
  first version: every node polled the store once a second, and nodes whose parent had not answered for
  2 s all scanned upwards from node 0. In a job of over 32 nodes, only nodes 0 to 8 and those without a
  parent now read the store, and a scan starts later and runs downwards from the node itself. With 400
  simulated nodes and first contacts of up to 5 s, formation uses 798 links, 9 of them at node 0, and
  46 store calls.
- **Distribution.** A new record floods, as a delta from its predecessor, a tree of fan-out 8 over its own members, from wherever it was
  installed. It is the tree of formation, and an eviction changes at most 27 of its 999 links in the test,
  because the highest member fills the gap (`MemberTree`). Numbering the members consecutively moves
  every later one. Every message carries the sender's version and the incarnation that it lists for the
  recipient. A node that is behind therefore gets the record from a ring neighbour, and an evicted one
  finds out without the store.
- **Unknown outcomes.** After a failed or unanswered swap, the proposer reads and plans again. Requests
  expire unless repeated. Retrying the same swap would evict a node that recovered during the outage.
  The swap itself may still take effect; see [delayed-swaps.md](delayed-swaps.md).
- **The store's own redundancy.** A job on 4 hosts resumed while its etcd had two live voters, and a
  second failure then ended it although every shard had a copy. Completed copies are now withheld, for at
  most 30 s, while the store reports that it is replacing a voter that it needs. An eviction that needs
  no copy is not delayed in this way.
- **Ending.** A node first confirms that it reaches half of a sample, and otherwise ends only itself
  after 3 s. The coordinator takes the first result that it receives, and tries for 2 s to record it.
  Fallback proposers wait longer, so competing results agree without the store as well. Each node exits
  when its tree and ring neighbours have the result, or after 1 s.

## An earlier job in the store

| The store holds | Action |
|---|---|
| An ended job that this process took part in | Exit with its result |
| Another ended job | Form a new job if a majority starts |
| ... and only nodes start that were absent at its end | They came too late: warn, and exit with its result after the start timeout |
| A running job whose nodes have all restarted | Error after 1 s. Nothing is written, because marking it as ended would let slower nodes of the same launch start cold |

Comparing a process's start time with the job's end time would identify late nodes at once. It was
rejected: with clock skew, a new job would exit with the old job's status 0.

## Known limits

- If the store is unavailable, and a node is cut off while two nodes report different
  results, nodes may exit with different statuses.
- A result that could not be recorded leaves a running job in the store, so its name cannot be reused.

## Measurements

`tidemark run --nodes N --workers 1 -- true`, from launch to exit, three runs on a busy machine (32
cores): 0.07-0.08 s with 4 nodes, 0.19 s with 64, and 0.59-0.74 s with 250.

The random fault test (12 faults per seed, 2 to 15 nodes) passed 10,000 seeds:
`TIDEMARK_MEMBERSHIP_SEEDS=10000 membership_tests --gtest_filter='RandomFaults.*'`.

The first version could not form a job if node 0 alone lacked access to the store. That node now passes
the complete list of incarnations to others, and any node that has it proposes epoch 1.
