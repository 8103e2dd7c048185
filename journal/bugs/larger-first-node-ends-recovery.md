# More memory on the first node made one crash end a job that fits

Finding: `larger_first_node_ends_recovery`, by the tester of membership (a model). It is a regression of [the refusals of small nodes](small-spare-ends-job-that-fits-without-it.md).

**Symptom.** With 330 MiB on node 0 and 300 MiB on the others, one crash ended a job that used 12 MiB of a large region: "no other machine can take them".

**Cause.** All survivors but one had a low limit, and refused the missing copies on a forecast from the mapped size. The proposer ended the job when too few were left.

**Fix.** The proposer then plans the copies on all members again, and a node accepts a placement that it has just refused. Only a measured excess ends the job.
That placement depends only on the members and the in-sync replicas, so each node refuses it at most once in a row.

**Rejected.** Refusing only on a measured excess: the copies can complete first, and a node with a rank cannot leave. A flag in the record: the memory controller
gets the record only at its next tick. A flag in the configuration would change its format.

**Cost.** Such a recovery takes up to two more epochs for each refusing node.

**Tests.** The finding, and `Drain.SmallNodesAcceptTheCopiesThatNoOtherNodeCanTake`.
