# The request of an interrupted drain reached the next job

**Found by** the tester of membership and the operator's tools, a model. The next job in the same run directory drained a node.

**Cause.** A signal skips the removal of the request's file, which named an epoch but no job.

**Fix.** A request that drains has the job ID of the first reply.

**Not fixed.** The leftover of an interrupted `tidemark snapshot --stop` should stop the next job in the same way (from reading).

**Test.** `stale_drain_request_drains_next_job`. **Cost.** None.
