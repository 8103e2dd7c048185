# Withdrawing a machine whose link is throttled

**Problem.** On 64 real machines, one link at 10 Mbit/s made all steps up to 7 times longer, and the machine stayed without a message. Found by the author of that measurement, a model.

| Option | Verdict |
|---|---|
| Compare the nodes' delivery rates | Rejected, by reasoning. A node that sends to the throttled one is as slow, and so is one whose receiver waits for a core |
| Round trips of small messages | Rejected, by reasoning. They show a queue, which a busy healthy link has too |
| Large probes at all times | Rejected: [smaller ones](../bugs/one-host-cannot-send-large-packets.md) have saturated a slow network |
| Large probes after a slow backlog, on a connection of their own, and the same between peers | Chosen (`throttling.h`). The shortest round trip counts, so scheduling does not |
| Evict the node instead | Not built. It would avoid the slow link, but turns a slow job into a recovery, which some ranks do not survive |

**Measured** with four emulated hosts, 4 MiB and `tbf` in both directions, in `throttled_link_slows_job`:

| Case | Result |
|---|---|
| One link at 10 Mbit/s | The withdrawal began after 10 s and took 12 s. The node stayed out, and joined within 1 s of the link's recovery |
| The same before the change | No epoch in 60 s |
| All links at 10 Mbit/s | No epoch in 60 s |
| 64 MiB; one node shares a core with 40 busy loops | No withdrawal in 60 s (one run) |

**Left.** The shards leave through the slow link. With the 750 MB of each machine in the first measurement, the transfer of the checkpoints alone would hold the
job for 10 minutes (computed), which is worse than staying. Such a node only warns. A throttled processor, a link above about 40 Mbit/s, and a job on two hosts are not covered.

**Cost.** A node with a slow backlog sends one probe of 256 KiB at intervals that double up to 10 minutes, and 30 if they are slow. The record has another field.

**A wrong guess.** The shortest round trip does not exclude every overload. On 499 real machines, an overloaded host with an etcd member warned that its link carried 0.0 Mbit/s.
A verdict now also needs 0.5 Mbit/s of traffic, and ticks that are at most twice as long as planned (`Throttling.OverloadedHostIsNotBlamedForItsLink`). That was not rerun there.
