# The membership store on etcd

A job on several hosts needs a compare-and-swap register that outlives any machine, without an
administrator and without a consensus protocol of our own. The nodes therefore run etcd 3.4.23
themselves. etcd supplies Raft; the hard parts are starting it safely, replacing members and
finding them.

All figures are from one 32-core machine with a load average of 30 to 60 from other work: four
nodes on loopback addresses, three members, minimum / median / maximum of 10 runs.

## Election timeout

Recovery may take the failure timeout plus 1 s, and the failed machine may be etcd's leader.

| Heartbeat / election timeout | Leader killed, to the next successful swap (s) | Start to first swap (s) |
|---|---|---|
| 100 / 1000 ms, etcd's default | 0.94 / 1.12 / 1.68 | 0.29 / 0.78 / 1.06 |
| **50 / 500 ms** | 0.48 / 0.63 / 0.94 | 0.31 / 0.42 / 0.55 |
| 25 / 250 ms | 0.35 / 0.35 / 0.49 | 0.26 / 0.31 / 0.38 |

A paused leader costs 0.48 / 0.71 / 0.94 s at 50 / 500 ms. That is the longest setting under 1 s,
which leaves the most slack for busy machines. Spurious elections were not counted; one costs time
only. A swap takes 5 to 10 ms without faults, and a member has about 30 MB resident.

A follower forwards a request to a dead leader and reports nothing for seconds. So the client sends
the request again after 100 ms, to the next endpoint, and leaves earlier attempts running. The first
version spent a retry interval on each endpoint that refused at once, and lengthened the interval by
25 ms: its worst of 7 runs was 1.15 s. Skipping such endpoints, with 10 ms increments, gave 0.94 s.

## Repeated swaps

With retries, a swap can succeed and then fail its own comparison.

- Comparing the stored value with ours is wrong: two nodes can propose equal bytes.
- One nonce per value leaves the outcome unknown as soon as another swap follows.
- **Chosen:** the value begins with the nonces of the latest 64 swaps (1 KiB). Beyond that the call
  throws `StoreUnavailable`, which callers must handle anyway.

## Never a second cluster

A restarted node has the same command line as at its first start, and no state.

| Option | Verdict |
|---|---|
| etcd's static bootstrap on the first hosts | Once those hosts have been replaced, their restarted nodes form a second cluster with an empty register. A restarted member also takes its old Raft identity, without its votes and log |
| A marker file | A replaced machine has an empty disk |
| Bootstrap if no existing member answers, or if a majority is new | A partition gives two clusters |
| Count a refused connection as a node without state | A firewall rule can refuse too |
| **Bootstrap only if all nodes, except those of one host, answer that they know no cluster** | One host never has a quorum, so no timeout is involved in safety |

The price: the cluster does not form while two hosts are missing. The nodes say which.

Each run of an etcd process has a random nonce, in the user-information part of its peer URL
(`https://3-9f2c...@host:port`). etcd assigns member IDs by peer URL, so a new process cannot take
an old identity even from a stale member list. Two voters are the exception, see below. A member
never restarts from its files, which makes `--unsafe-no-fsync` safe.

Start-up first took 0.38 / 0.58 / 2.44 s (7 runs). The slow runs were about two bootstrap timeouts
of 1.1 s: a starting etcd listens before it serves, and queries each peer, so simultaneous starts
wait for each other. Now each founder waits until the previous one serves, and the maximum is 0.55 s.

## Replacement

The node of etcd's leader removes a lost member, adds a learner and promotes it. From the job's
eviction of a node to the promotion:

| | Seconds |
|---|---|
| Killed node, `--strict-reconfig-check` on (etcd's default) | 3.45 / 3.67 / 3.92 |
| **Killed node, check off** | 0.26 / 0.27 / 0.34 |
| Paused node, check off (one more query of it has to time out) | 0.99 / 1.23 / 1.32 |

The check wants every connection to be 5 s old. Meanwhile a second failure would destroy a
three-member cluster for good, so it is off.

## A second failure right after a recovery

The job resumes only when the store survives another failure. The first version of that test waited
only if a host was left for a new member. On 6 hosts with three paused, the voters were one lost and
three live, and no host was left: the job resumed before the removal, and the next pause took the
quorum. The test now asks whether three hosts are usable. It also counts a failed learner as a voter,
because the view may predate its promotion, and an evicted node that answers as live, because the
leader does not remove that one.

At first the job did not wait for a voter that holds no shard. It now does: the eviction's epoch is
degraded even if it copies nothing. Before that, the window was only made short:

| Version | 3 workers' hosts and 2 spares; both spares and then node 0 paused, each after the previous eviction |
|---|---|
| The leader waits 1 s for a paused node in every iteration, and again when it looks for a candidate. The only silent voter of four is removed without an eviction | Quorum lost in 2 runs |
| **Probes run in the background, on followers too; silent candidates are skipped** | Survived in 20 of 20 runs |

Removing one of four voters by mistake costs nothing, as three survive one failure too. With three
voters the leader still waits for the eviction. Adding the learner before the removal was not tried: a
starting etcd queries the paused peer. With the final version, the pause test on 4 and 6 hosts passed
18 of 18 runs and the kill test 10 of 10, up to 11 tests at a time on 8 cores, at load average 90.

## Two hosts

With one member, the job ended when its host was lost, although the other host had all data.

| Option | Verdict |
|---|---|
| Two voters; the survivor restarts with `--force-new-cluster` | Not built. It discards entries beyond the survivor's commit index, and a follower learns of a commit after the client does, so an acknowledged swap can be lost |
| Two voters; the survivor seeds a new cluster with its value | Not built. Every read and swap would have to wait until both members have applied it |
| **Two voters; an empty process takes the lost member's identity** | Every quorum contains the survivor, which has every committed entry and votes once per term. The cluster stays the same |

A node starts such a process only while the other host reports a complete log, so two empty or
partial logs never elect a leader. Any node of the host may do it; the ports exclude a second
process. Two machines that run under one address at once are not excluded. If the survivor still
leads, the empty process exits at the first heartbeat and is started again 0.5 s later.

A wrong guess: that joining as an existing member always works. Before the first election etcd
refuses it, and afterwards it refuses a founder, so without a view the attempts alternate.

The price: no reconfiguration happens while either host is away, where the loss of the second host
used to be survived. Two hosts cannot tell a loss from a partition without preferring one.

## The last two hosts of a larger job

The independent check found a job on four hosts that acknowledged commits with two live voters of
three. The next kill ended it, although a full copy survived and every node restarted.

| Option | Verdict |
|---|---|
| Commits wait for a third voter | A job could not continue on its last two hosts |
| An empty process takes the identity of one of three voters | It forms a quorum with the third voter, which may be only partitioned, and lacks acknowledged swaps |
| **Remove the third voter, and restore the pair as on two hosts** | Commits wait until both voters report a complete log |

The argument for two hosts assumes a fixed member list. Each way in which the list changes broke it:

| Hazard | Rule |
|---|---|
| The removal was committed without the survivor | It reports a complete log only after a linearizable read that began with two voters |
| The lost voter had applied a promotion that the survivor had not, and committed with the new voter | Before each promotion, all members' nodes confirm an announcement, which clears `has_complete_log` |
| A delayed removal leaves one voter, which commits alone | No log counts as complete while either node has requested the removal of a current voter |
| The removed member still runs, and asks for votes. The empty process has no record of removals | The proxy connects only listed members. It exchanges views after connecting, so it knows at least the view that started the empty process |
| etcd bypasses the proxy for loopback addresses | There, the restart waits until the peer ports of all unlisted nodes are free |

These hazards come from analysis; none was observed. No rule depends on a clock.

There are two costs. A voter that fails between the announcement and the promotion still takes the
quorum with it. To keep that interval short, the leader announces only a learner that has caught up.
And the removed member no longer helps if it returns after one of the pair has failed: the job waits
for the failed node.

Jobs on three hosts in network namespaces, at load averages of 50 to 200. Each round kills and restarts two
random nodes in turn:

| Second kill | Rounds survived |
|---|---|
| Within 0.3 s after three more steps; commits resume while a learner catches up | 20 of 21 |
| **The same; commits also wait for the promotion** | 56 of 56 |
| Within 0.7 s after the first node returns to a running pair, to hit the promotion | 33 of 36 |

In the last row, two kills fell between the announcement and the promotion, which took about 0.1 s, and
the store stopped. In the third failure the store returned after 13 s, just beyond the test's timeout: the
learner and the restarted voter started together, and probably waited for each other's member list.
A restart after an announcement would be safe only with proof that no swap followed the promotion. That
is not built.

After a partition, the interval lasted seconds. The returning node learned of its member's removal in the
same exchange in which the leader chose it as a candidate, so it answered with its old identity. The next
view listed that identity again, the removed process kept running, and its answer passed for that of a
learner that had caught up. Now the view that removes a member renews the identity, and the leader compares
the member ID of the answer. Both changes were measured only together, in six jobs with the same seeds, and a
kill 0.1 to 0.9 s after each heal:

| | Jobs stopped | Rounds | Refused promotions |
|---|---|---|---|
| Before | 3 | 42 | 279 |
| After | 0 | 52 | 0 |

## A restart of all nodes

Fresh nodes form a cluster. So when a service manager restarted every node of a running job, the job began at
step 0 and exited with 0, in 4 of 4 runs. The temporary directory of a job on one host had the same fault.
No protocol can find this without state that outlives the processes.

| Option | Verdict |
|---|---|
| Keep etcd's data | Not built. It needs `fsync`, and `TMPDIR` rarely survives a reboot |
| Refuse if any node has a marker file | A node that crashed in a job that then finished would block the next run |
| Refuse until the user deletes the markers | Every cancelled job would need a cleanup on every host |
| **If half of the nodes have a marker, the first record ends the job** | The swap fails if the store does hold the job, so a stale read is harmless. Nodes remove the marker when they learn a result, so the error appears once |

The marker is in the run directory or the home directory. It does not help if more than half of the machines
return with an empty one. `SIGTERM` keeps it, because a reboot looks like a cancellation.

## Stale reports of a live voter

A node counts an evicted voter as live if a peer reports that it has answered. The report outlived its
configuration: the voter rejoined and crashed, commits resumed with two live voters of three, and the next crash
ended the job, in 10 of 13 runs. Clearing the stored reports at each configuration is not enough, since a peer
that lags sends its report again. Each report now carries the version of its configuration.

## Absent spares

Treating silent spares as having no state was rejected. The members can move to spares, so restarted
nodes that are cut off from two spares would start a second job beside the running one.

## Finding the members

Polling the original members fails when all are gone, and polling any fixed set concentrates 1,000
nodes on it. Each node instead exchanges the member list with two random nodes, at an interval that
doubles from 50 ms to 5 s while the list is unchanged. With 1,000 stores in one process (one run),
the cluster formed 0.7 s after the last one started, idle traffic was 453 connections per second in
total, and a restarted node read the register after 24 ms.

### On 500 real machines

The first epoch came 3.8, 5.6 and 7.2 s after the launch, and node 0's core was busy throughout. Two nodes waited 3.2 s for their first fetch, against a median of 0.4 s,
and in one run a connection that was not answered for over 10 s evicted a healthy node. That network sets up a tunnel at the first packet between two hosts, which takes seconds
if many do so at once. The causes below are from reading, and the changes were not measured alone on real machines.

| Cause | Change |
|---|---|
| Only a survey that all nodes answer permits a proposal, so one timeout of 1 s repeated all 500 exchanges | A survey of over 32 nodes asks its silent nodes up to three more times. Keeping answers across surveys was rejected: they could be arbitrarily old |
| Each gossip round contacted two new hosts: thousands of first contacts per second at the start | In a job of over 32 nodes, a node keeps its ring successor and three random peers, and replaces one that fails |

With 96 loopback hosts on one loaded machine, and 3% of the SYNs dropped, the first epoch came after 8.7, 8.5 and 8.4 s before both changes, and after 4.3, 4.8 and 4.9 s with them (alternating runs, equal checksums).
A job of 40 hosts survived the kills of nodes 1, 0 and 2, seven seconds apart. Node 0 still makes one handshake with every node, and a node that was evicted for a link still tests all members before it joins.

## What is survived

| Hosts | Members | The store survives |
|---|---|---|
| 2 | 2 | The loss of either member, once a node of its host runs again. Reconfigurations wait until then |
| 3 or 4 | 3 | One lost member at a time. Without a replacement, it shrinks to two members, and survives as on two hosts |
| 5 or more | 5 | Two at a time. Without replacements, it shrinks to three members |

With three voters or more, a lost quorum is final even if the nodes restart. `--force-new-cluster`
could revive it, but cannot tell a loss from a partition. Nodes that remember a dead cluster also
keep a new run with the same job ID from starting, until all have exited. Forgetting it would allow
a silent cold start.

## gRPC instead of the JSON gateway

The first client used etcd's JSON gateway. `etcdctl` uses gRPC, and works at sites where the gateway
cannot: it may be disabled, it refuses a client certificate that names a user, and it connects to its own
server with the server's certificate, which must then be valid for clients.

| Option | Result |
|---|---|
| Run `etcdctl` for each request | Not built. It must be on every host, and retries could not overlap cheaply |
| The gRPC and Protocol Buffers libraries | Not built. They add a code generator and large dependencies for eight methods |
| libcurl's HTTP/2, and 100 lines for the wire format | The first version. It had no new dependency, but a parser of our own for network input |
| protozero or nanopb | Not built. Neither was available from conda-forge, from which the tarball is built |
| **libcurl's HTTP/2, and protobuf-c** | One small shared library, and a code generator for the build. The managed members use this client too |

A wrong guess: that the peer port speaks HTTP/2 as well. Requests to it failed, which would have silently
turned the wait for the preceding member into its timeout. That request uses HTTP/1.1.

## Releases

A node runs `etcd --version` at its start. 3.4.10 introduced `--unsafe-no-fsync`; 3.6 renamed
`--experimental-peer-skip-client-san-verification`, and 3.7 removed the old name; 3.8 removes
`--max-snapshots`. Accepting unknown releases was rejected, because a member that cannot start shows up
only after the start timeout. The etcd tests, with the replacement of members, ran on 3.4.13, 3.4.16,
3.4.23, 3.5.16 and 3.5.30. No build of 3.6 or 3.7 was available: only their option names were checked.

## Access and leftovers

Both etcd ports require a certificate from an Ed25519 authority that every node derives from the
job's key. The keys exist only in memory files. The discovery port answers only messages with a
valid HMAC. `SIGKILL` to a node's process group would leave the data directory, so a shell outside
the group waits on a pipe and removes it; if that is killed too, the next member on the host does.
