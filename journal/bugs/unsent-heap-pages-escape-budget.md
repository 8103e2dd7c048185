# The memory budget omitted unsent heap pages and exited workers

Findings: `unsent_heap_pages_escape_memory_budget`, `exited_workers_keep_their_memory`. Found by the tester of the core, a model.

**Causes.** The used heap was estimated from the node's memory file, which lacks unsent pages. The view of a worker was closed only when it was killed.

**Fix.** The node counts its replicas' pages, with at most 0.5% of its time while it is far from the limit. It closes a view once the rank's exit is in the log.
With that, node 0 of the second finding used 479 MiB instead of over 700.

**The forecast.** Two more ways to fail without a warning were found by reading. Only the root reported the forecast, with its own limit; a node with a lower
limit than the job's first node now does too. The private memory that a rank brings along was omitted
(`MemoryPolicy.PrivateMemoryThatFitsOnlyBeforeAFailureIsReported`). It is still omitted if the job has audits, whose processes cannot be told from it.

**Left.** The ranks' uncommitted memory is measured only at barriers. Repartitions needed no change, by reading: both arrays are regions, which are charged when they are mapped.
