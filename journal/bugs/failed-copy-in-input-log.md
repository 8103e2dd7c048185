# The input log had the failed copy of an evicted page

Findings: `workers_of_one_node_evict_then_kill` and `workers_of_one_node_evict_then_crash_with_replay_replication`, by the tester of paging (a model).

- **Symptom.** A replay diverged at a read of a constant table. Under `--replication replay`, acknowledged pages were lost.
- **Cause.** A copy that the node discarded meanwhile was logged as an invalid page. A replay applies a segment's records at its start, and so
  refused the program's earlier read.
- **Fix.** Such a page is *unlogged*, and is logged at its next access. It has no cost.
- **Test.** The findings' scripts.
