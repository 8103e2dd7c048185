# Failure domains

## Problem

Backups were on the next hosts of the list, and etcd's members on the first five. In a prototype with three racks of three, the loss of the first rack ended
the job twice over: no copy of shard 0 was reachable, and with backups in other racks the store had no quorum.

## Backups

| Option | Outcome |
|---|---|
| Treat a rack as one machine | Not built. Two racks would become a job on two hosts, and one remaining rack could not commit |
| Every copy in another domain | Not built. With three replicas on racks of 16, 16 and 2, two nodes would hold a copy of every shard. Five voters do not survive two of three racks anyway |
| Check the balance once, at the start | Not built. Racks of 16, 16 and 2 pass, and are 16 and 2 after a loss |
| **Each shard spans two domains, while no domain has over two thirds of the active nodes** | Chosen. At that bound, the other nodes hold twice their share of the backups. The planner applies it to each configuration |

The nearest free node of another rack is always in the next one, which would then run twice its ranks after a loss. A backup therefore prefers the node with the fewest
backups from the primary's domain. On 4 racks of 16 nodes with 4 ranks each, the busiest survivor runs 6 ranks, against a mean of 5.3.

## etcd's members

The domains supply the initial members in turn, and a replacement comes from a domain with the fewest. Two racks that outlive a third have three and two.
When that rack returns, the leader adds a voter there and then removes one, so a store of three voters never shrinks to two.

**A mistake.** Commits first resumed as soon as the store survived one more *member*. An independent test on racks `aabbcc` killed the only voter of `c`,
and rack `a` 0.6 s after the commits had resumed: two of five voters remained, and the job ended. Commits now wait until the live voters
survive any domain, if the members' hosts allow that.

## Slurm

A task knows only its own `SLURM_TOPOLOGY_ADDR`.

| Option | Outcome |
|---|---|
| `scontrol show topology` on each node | Not built. It is one request to the controller per node, in a format that differs between plugins |
| Domains in the announcements and the job's record | Not built. etcd's initial members are chosen before there is a record |
| **An exchange through node 0 before the job, all or nothing** | Chosen. The domains are part of the job's key, so nodes that disagree never form a job. If a node is late, none has domains |

`job.sbatch` starts each node in a step of its own, so it collects the switches in one more step. Both paths were run on Slurm with `topology/tree`, by hand.

## The size of a record

The bound on a record was 3.2 MB for 4,096 nodes and 16,384 ranks, against etcd's request limit of 1.5 MiB. Most of it was the reason, with one
clause per failed rank: 2,000 ranks gave 83 KB. It is now cut at 64 KiB, and the bound is 1.3 MB, which also suits a site's etcd. 320 swaps of 1 MiB
ended in "database space exceeded" after 12 s, because etcd compacts by revision only every five minutes. The proposer now compacts the job's own etcd after
each 8 to 16 MiB. Periodic compaction was not tried: it would keep an idle cluster's log moving, on whose rest the restoration of a voter relies.

## A machine that was not listed: not built

The short way is to let a newcomer take a lost node's index, and tell each transport its address. That is unsafe when the lost machine returns. "Another
incarnation answers at the node's address" counts as proof of an exit, after which an eviction does not wait for the lease. A node
that has missed the new address would get that proof from the old machine while the replacement's workers run. The restart of an etcd voter under
its old identity rests on the same kind of proof. So the address must be part of the member in the job's record, and a proof must name the address
at which it was obtained, in the transport and in etcd's discovery. Until then, a new machine can take the lost one's name or address.
