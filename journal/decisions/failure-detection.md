# Failure detection

## Problem

A failed node must be evicted about 0.2 s after the timeout, with constant traffic per node. A paused
observer, a congested link or a minority that can still reach the store must not evict healthy nodes.
A failed link between two live nodes must cost exactly one of them.

## Design

Each member sends a heartbeat to its two ring neighbours every 100 ms. A neighbour that is silent, or
a link that is stalled, for a quarter of the timeout (at most 1 s) starts an *investigation*. The
evidence is therefore complete when the timeout expires. The node probes:

| Whom | To learn |
|---|---|
| The suspect, directly and through a witness | Whether the node or only the link has failed, and how many failed links the suspect has |
| 8 evenly spaced members | Whether it is itself isolated |
| The nodes that share a shard with the suspect | Whether the remaining copy is alive |
| The ring beyond a silent neighbour | Failures that nobody else monitors, such as all nodes of one host |

Verdicts go to the lowest reachable member, which merges them for 100 ms and swaps. After 400 ms the
accuser also swaps itself, and after 800 ms asks others.

- **Observed time.** The state machine's time advances by at most 100 ms per tick, and stall durations
  are capped in the same way. A paused node therefore observes no silence. After a long gap, half a
  timeout of new evidence is required.
- **Both copies unreachable.** Neither is evicted: evicting the one that later returns would lose the
  shard.
- **A minority** acts only after the store has been answering, and unchanged, for two more timeouts
  and 2 s. Waiting for ever would stop a job whose spares, a majority, were destroyed. Exactly half may
  act at once, and the swap decides.
- **A refused connection** needs no timeout. A firewall that rejects packets makes every peer of an
  isolated node look gone, so without a majority the node waits for 1 s, in which it is evicted.
- **A stalled link whose peer answers probes** is taken for congestion, for 5 timeouts and at least 10 s,
  including the wait for the lease.
- **Rejoining** requires uninterrupted contact for 1 s, doubled per eviction up to 256 s. The count is
  in the store, so restarting the process does not reset it. A node that pauses for 3 s in every 10 s
  is evicted at most 4 times.

- **A healing partition.** On 18 real machines, two healthy nodes were evicted 0.35 s after a partition
  of 8 s had healed: their links returned last, and were judged by the silence of the outage. A peer that
  answers after its timeout now suspends evictions for 1.5 suspicion periods, and a second one for a whole
  timeout.
- **An isolation of just under the timeout.** After 9 of 40 partitions of 1.85 s, the node that had been cut
  off evicted a healthy one: the first reply gave it a majority, and its last link was judged by the silence
  of its own outage. Regaining a majority now suspends its accusations for a timeout. The model then showed
  the same mistake at the link's other end, which heard of the node through a witness first and blamed the
  link. A link is now timed from its peer's return. The test fails without either rule. The node that was
  cut off was still evicted at times, since up to 167 ms to the next probe and 250 ms to the next connection
  attempt added to its silence, and a request outlived its answer by 350 ms. Between the timeout and the
  eviction, an accuser now probes and dials in every tick, and retracts its request. That delays no eviction,
  unlike a longer timeout. In network namespaces, 64 one-way partitions of 1.85 s plus the firewall's update
  caused 27 suspensions and no eviction. The remaining margin is the heartbeat interval.
- **Rejoining on a saturated link.** With a timeout of 0.5 s, every reply later than 125 ms restarted the
  back-off, for ever. Contact now means a reply within the failure timeout, as it does for members.
- **Restarting as the job ends.** The managed etcd ends with the job, so the node must get the result from a
  peer. It used to reject it as an earlier job's, and might not be listening yet. It now accepts it unless
  that job lists another process of this node. The ring neighbours of a node that has exited repeat the
  result for 1 s, which delays their exit if it does not return. A later start still waits and fails.

## Large jobs

On a large cluster, the first packet to a peer can take seconds when many nodes start sending at once.
Every node with a stalled link used to open about 20 connections for its investigation, and any probed
node that did not answer within the timeout was evicted, although it had never been contacted before.

Above 32 nodes, silence is therefore discounted by a *contact grace* of 25 ms per node, at most 10 s,
unless the peer is a ring neighbour whose heartbeats have begun. Two nodes investigate a failure,
whatever the size of the job. A silent holder of the other copy gets no grace, so it still blocks an
eviction. The price is that a failed link, and the interior of a run of failed nodes, take the grace
longer. Keeping the sample's connections in use instead was rejected on paper: 8,000 more links at start.

| Simulation | Before | After |
|---|---|---|
| Messages per second at the busiest of 1,000 nodes (scenario below) | 973 | 112 |
| New links after the loss of a node with 390 peers | not measured | 25 |

An idle node's CPU time is mostly wake-ups. In large jobs an idle member ticks every 80 ms instead of
25 ms, so heartbeats leave every 160 ms. With the pause monitor's longer interval, 250 idle nodes went from
138 to 61 wake-ups per second and from 0.83% to 0.44% of a core each (single runs, busy machine).

Real processes on 16 cores of a busy machine, `tidemark-bench --size 256MiB`, single runs. Each fault
evicted only the failed node, in two epochs.

| Nodes, workers | First step | Median step | Longest step: `SIGSTOP` | `SIGKILL` of node 0 |
|---|---|---|---|---|
| 250, 1,000 | 2.5 s | 0.56 s | 3.4 s | 2.1 s |
| 1,000, 1,000 | 9.6 s | 0.89 s | 5.3 s | 2.8 s |
| 1,000, 1,000, as `tidemark node` with 1,024 open files | 5.5 s | 2.2 s | 4.5 s | not run |

An earlier run of the last setting, with the shorter ticks and replacement timeouts, took 90 s to its first
step, and completed no other in the next 28 s. Other load was higher then, so the causes are not separated.

### A node that reaches only some of its peers

On 1,000 machines, such a node was evicted and admitted three times, with 9 suspensions and two steps of 13 s.
Reading the code gave a cause for each; the change was verified in the model, not on those machines.

| Symptom | Cause | Now |
|---|---|---|
| Readmission | A joining node tested only about 12 links | It tests all, 48 at a time |
| Repeated suspensions | A suspension could complete before the eviction, since recovery uses few links | Its completion waits for a timeout if a link has failed |
| 13 s | The contact grace applied to every stalled link | An open connection is checked after a quarter of the timeout |

With 400 nodes in the model, of which one loses 5, 30, 60 or 90% of its links, only that node is evicted,
once. A full investigation of each stall would make all peers of a dead node open about 20 connections each,
so it first began after 1.25 timeouts. Now a *link check* precedes it: one direct probe, and 125 ms later probes
through the node's own ring neighbours. All of their new connections lead to the suspect. Only replies through a
witness, beside direct silence, start the investigation. The suspect's ring neighbours would be better witnesses,
but those of a dead lock manager would get hundreds of connections while they evict it.

| Time to the eviction | Before | With link checks |
|---|---|---|
| 400 nodes in the model | 4.0 s | 2.18 s |
| 40 network namespaces; one node loses 3, 10, 23 or 32 peers | 3.2 s | 2.20, 2.20, 2.19, 2.29 s |

In those runs the node stayed out until its links worked, and joined 0.35 to 1.35 s later. A node without a
majority reports its stall through a witness, and the other end evicts it within 3.2 s. If neither ring
neighbour reaches the suspect, and the suspect has no stalled link itself, the later investigation applies.

The first link check let one short stall start the timeout. Behind a saturated link of 3 Mbit/s, the probes' own
handshake then took longer than that, and the slow node was evicted in 2 of 2 runs, against 0 of 2 before. The
connection must now stay stalled for the whole timeout. In 4 further runs, one had an eviction, after 3.1 s, when
the contact grace had ended.

- Any earlier contact was first taken as proof that a stall is no slow first contact. Idle connections
  close, and the model evicted healthy nodes; the connection must be open.
- Testing all links after a pause too raised that node's traffic from 139 to 529 messages per second. A
  pause says nothing against its links, so that case is exempt.

## Options considered

| Option | Why not (by reasoning; not built) |
|---|---|
| One coordinator collects accusations and evicts by degree | It cannot tell two dead peers from two failed links of its own, so witnesses are needed anyway |
| Every accuser swaps for itself | A lock manager can have hundreds of accusers, and simultaneous failures get one epoch each |
| Start to probe at the timeout | Adds the probes' own timeout to every stall |
| Store leases | A healthy job would depend on the store |

## Measurements

Time from the fault to the installed configuration, in the simulation (16 nodes, timeout 2 s, 200
seeds, store calls of 1-8 ms, no protocol traffic). Silence counts from the last heartbeat.

| Fault | Minimum | Median | Maximum |
|---|---|---|---|
| Machine destroyed | 1.97 s | 2.05 s | 2.11 s |
| One link fails in one direction | 1.97 s | 2.05 s | 2.12 s |
| Process killed | 0.03 s | 0.09 s | 0.14 s |

Real jobs of 2 to 64 nodes on one busy machine (32 cores, load average about 50), single runs:
2.05-2.10 s after `SIGSTOP`, and 12-43 ms after `SIGKILL`, where protocol traffic reveals the exit
sooner than a heartbeat. No other node was evicted.

Before the contact grace, messages sent and received per node and second, in the simulation of 1,000 nodes in which the
coordinator is destroyed and a node with 100 busy links pauses: median 47, the paused node 973, the
next 404.

## Mistakes

- The sample was added to the probed set before the suspects. In small jobs it contains the suspect,
  whose silence then restarted at zero, and evictions missed the bound of 2.2 s.
- Three witnesses per round gave the paused node above 1,714 messages per second. One rotating witness
  gives 965, and tries more paths.
- Letting only ring neighbours probe the coordinator was expected to lower that maximum further. It did
  not (973), because the maximum was never the coordinator's. It stays, since it keeps that traffic
  independent of the number of accusers.
