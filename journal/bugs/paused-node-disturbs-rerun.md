# A node that was paused while its job ended made the next run fail

Finding: `paused_node_disturbs_rerun`. A known issue without a test, noted by the model that fixed
[immediate reruns](rerun-adopts-ended-cluster.md).

**Symptom.** All nodes of the second run exited with 1 at the start timeout, with an unavailable store. `SIGSTOP` alone does not show
it, because the kernel still receives the result. The script therefore also drops the host's packets.

**Cause.** The woken node offered the ended etcd cluster, and the new nodes could not tell it from that of a running job.

**Fix.** A node that learns a recorded result writes the cluster's ID, the record's version and the status to `node-I.ended`. Its next
process treats a node of that job as silent, and that node exits with the status at their first exchange. An old or missing file
is safe: it names a job that has ended, or none.

**Limit.** A result that the store has not recorded leaves no file, because the job may still run on other hosts. Nor does a
success with all nodes, unless a neighbour has not confirmed it. Beyond three nodes, some then still adopt the ended cluster (from reading).

**Cost.** One small file for each node index, after a job that failed or lacked a node.

**Test.** The script.
