# A woken node joined the next job with the earlier one's state

**Found by** the tester of the operator's tools, a model. The next job hung at an output that the node dropped as outdated.

**Cause.** A process keeps its output, resume point and marks across evictions, but a new incarnation adopted the record of any job.

**Fix.** A process that has been a member of one job exits with 1 at the record of another running job.

**Test.** `woken_node_hangs_next_job`. **Cost.** That node must be started again to join the next job.
