# A host that could not send large packets was not evicted

Findings: `one_host_cannot_send_large_packets`, by the tester of the operator's tools (a model), and its variants `etcd_leader_cannot_send_large_packets`
and `two_nodes_cannot_send_large_packets`.

- **Symptom.** One host's outgoing packets of over 1,500 bytes were lost. The job stalled, sometimes after the eviction of a healthy node.
- **Causes.** Often only one link stalls, because the ranks then wait. Both ends counted one impaired link, and the higher index lost.
  Also, an etcd leader on that host kept its heartbeats, but could not replicate a record that exceeded one small packet.
- **Fix.** After `StallReport`s for 1.5 failure timeouts, each end sends a `LargeProbe` to all members, and so do the other nodes of its host.
  In a job of over 32 nodes, only the ends do, to eight members. A lost probe or reply blocks its
  TCP connection, so the faulty node becomes silent to all of them, and is evicted like an isolated one. A node that gets fewer than half of the
  replies pauses its etcd member for 3 s, if that leads three or more voters.
- **Cost.** 20 kB for each probe, once a link has stalled for 5 s. A loss of large packets leads to an eviction after about 7 s instead of 10 s,
  and after 80 s instead of 150 s while a rank cannot continue elsewhere (computed).
- **Open regression.** With 24 nodes on three hosts at 3 Mbit/s, no node is evicted, and 60 s after the fault the nodes still cannot reach each other
  (`large_probes_saturate_slow_network`, by the tester of the launcher's fixes, a model). Before the fix, nodes were evicted, but that job completed no step
  in those 60 s either. At 10 Mbit/s one host is evicted. A back-off of the probes to 16 failure timeouts did not help. Nor did probes of 1,500 bytes, which is one full packet on that network (one run, on four busy cores). The fix stays, because the old bug needed no slow network.
- **Limit, from reading.** An etcd leader is not paused if its host has no stalled link, or if the cluster is external.
  In a job of over 32 nodes, a faulty host with several nodes can still have a healthy node evicted.
- **Tests.** `Failure.NodeThatLosesLargePacketsIsEvictedWithOnlyOneStalledLink`, and the scripts.
