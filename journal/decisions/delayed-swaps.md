# Evictions that the store executes late

## Problem

Two hosts with their own etcd were partitioned for 0.8 to 2.5 s at a failure timeout of 0.5 s. After the
partition, commits were acknowledged again, and one node was killed and restarted within a second. In 13
of 24 runs the job ended with "every copy was lost", after a single crash.

During the partition each node had submitted a swap that evicts the other. A swap without a quorum stays
in etcd's Raft log, and is committed after the next election, which the job does not wait for. In the
failed runs the store held an epoch 2 whose only member was the node that had been killed. Nothing here is
special to etcd or to two hosts: a request to any store can take effect after its caller has given up.

The wrong guess behind it was that a proposer that reads and plans again after a failed swap has dealt
with that swap. A read shows only that the swap has not happened *yet*. The simulator could not find the
fault, because its register changed at once and it skipped every eviction that would lose a copy.

## Options

| Option | Result |
|---|---|
| A deadline in the proposal | Not built. It relies on clocks (I5) |
| The proposer cancels with a second swap | Not built. It can crash first, and the two swaps race |
| The proposer acknowledges nothing while its swap is in doubt | Not built. Shards on other nodes still commit, and the late swap still discards the copy |
| An evicted node keeps its copies, and is reinstated if the others are lost | Not built. Recovery collects outbox entries once the remaining replicas have applied them, so the old copy no longer fits the other shards (I2). Recovery would have to wait for the copies, instead of overlapping them |
| Two swaps, of which the first only records the intent | Not built. The second can be delayed like the single one |
| **Two swaps, of which the first suspends commits** | Chosen. A late first swap costs one recovery. A late second one fails, because commits resume only through another swap |

The suspension is an ordinary degraded epoch, so the data protocol did not change. If the suspect answers,
that epoch's recovery completes and ends the suspension by itself.

A second rule covers a crash that nobody has noticed: an eviction needs a message, sent in the suspended
epoch, from another copy of each affected shard. Refused connections get no shortcut, because a firewall
produces them too. For the same reason a reply to a probe now clears a node's status as gone, which
used to be permanent.

What remains is a crash after that confirmation and before the copies are complete. No commit is
acknowledged in that period, and it is the second failure during a recovery that two replicas never survive.

## Results

| | Before | After |
|---|---|---|
| The runs above, jobs lost | 13 of 24 | 0 of 60 |
| A proxy delays one swap past a kill, on 2 and 5 nodes | Fails | Passes |
| Simulator with delayed swaps, seeds that discard a last copy | 51 of 2,000 (`--defect unguarded-eviction`) | 0 of 40,000 |
| Kill to eviction, 4 nodes, directory store (ms) | 14 / 33 / 36 | 20 / 40 / 68 |
| The same with the nodes' own etcd | 12 / 24 / 33 | 17 / 44 / 59 |

Times are minimum / median / maximum of 9 alternating runs at a load average of 55 on 32 cores. The newer
build also has TLS and a separate membership thread, so the difference is an upper bound. After a timeout,
the suspension falls into the 100 ms for which evictions were already batched.

With suspensions, an evicted node is less often still in an epoch that acknowledges commits. Random faults
exposed the missing-fencing defect as such in 2 seeds of 2,000 instead of 7, so its test now aims a false
eviction at each seed.

## A node that waits to join a dead job

A non-member sent only datagrams, for which the transport reports no exited peer, so it waited for the
whole `--unavailable-timeout`. It now sends one reliable message to each silent replica of one shard, and
ends 3 s after all of them are gone, if no member answers. Without an earlier contact, a refusal counts
at once on the node's own host, and from another host only after `--start-timeout`, because a firewall may
refuse for the length of a partition. A node that cannot read the store knows no replicas, and still waits.

That timeout was a wrong guess: behind a firewall that rejected for longer, the node reported the loss of
every copy and never rejoined, while the job continued. No timeout tells a firewall from an exit, but the
eviction does. A node that was evicted while it was running has seen a network fault, and passes that to its
next incarnation, which then takes no refusal from another host for an exit without an earlier contact. If
its peers had also looked gone, the firewall resets connections, and no refusal counts. A wrong wait costs
`--unavailable-timeout` in a job that is lost anyway; a wrong exit costs a machine.

That was not enough with the nodes' own etcd, because the cut-off node cannot read its eviction, and
reported the same loss as a member. Each node now keeps one connection without traffic to its ring neighbours
on other hosts. An exit closes it, but a firewall never sees a packet of it, so a refusal beside it proves a
firewall. This only postpones the report of a loss; evictions are as prompt as before. A host that reboots
without closing its connections also looks like a firewall.
