# Three replicas on four hosts outlast their store

Finding: `k18_three_replicas_two_crashes`. Found by the tester of the known issues, a model. Fixed for nodes that are killed. **Open** for hosts that
lose power: `power_loss_of_two_voters`.

**Symptom.** Two crashes at once end the job, although both nodes return.

**Cause.** The store has three voters, and a member never restarts from its files.

**Tried, and undone.** Commit 2962b3e gave such a job four voters. Their quorums overlap in two members, so one could restart empty,
and the script passed. But two of four are no majority, so the job also waited for the three pairs that include the fourth host, which
three voters survive. A model that tested the fix found that (`fourth_voter_stalls_double_crash`, now the regression test). Hosts
usually stay away under `tidemark run`, so the new bug was the worse one.

**Rejected: a new store from the newest record once every host answers.** The two lost hosts have a quorum and every shard, so they may have
continued alone behind a partition before they crashed. The others would then silently repeat acknowledged steps. After a power loss,
only the two disks can tell these histories apart, and an old disk tells the wrong one. That also excludes voters that restart from
synced files.

**Fix.** A process that is killed leaves a proof: its kernel closes its connections in order. Each node writes a byte to each voter's node
before it adopts a configuration (`ExitMonitor`). Once all nodes answer, no other member runs, and no node has used a version that the surviving
member lacks, one lost voter restarts empty (`QuorumRestorer`). As in a voter pair, it can only elect the survivor. The leader then replaces the other.

In the first version, a survivor that still led had requested the removal of the voter that then restarted, and the cluster stayed
down. The leader of three now proves its quorum before a removal.

**Limits.** The proof is a TCP FIN, as for evictions. It is not authenticated, and [a proxy](proxy-close-restores-stale-quorum.md) that keeps the source port could fake it.
A node that dies within its first 0.1 s as a member, or while the cluster has a learner, may leave no proof (from reading).

**Cost.** Up to three idle connections for each node, in jobs of at most 64 nodes.

**Tests.** The script, and `LostQuorumTest`. `stale_voter_restores_no_quorum` has the partition, and passes without the fix too.
With the version checks removed, that script and two of those tests failed: the job repeated steps.

The FIN was later [replaced by an authenticated message](../decisions/ambiguous-input.md), which a killed node does not send. The script is now `shutdown_of_two_voters`.
