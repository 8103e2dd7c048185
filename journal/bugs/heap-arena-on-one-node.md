# One rank's heap allocations all began on one node

Finding: `resume_puts_heap_block_on_one_node`, by the tester of the operator's tools (a model).

- **Symptom.** Rank 0 allocated the grid of eight ranks. The job ran, but its snapshot did not resume under the same `--memory-limit`.
- **Cause.** A snapshot has no homes, and the initial home of a whole arena was its rank. The heap is charged by use, so nothing
  required an arena to fit on one node.
- **Fix.** After its first 4 MiB, each part of the heap has its initial homes in stripes of 4 MiB over all ranks. Snapshots are unchanged.
- **Cost.** From the code: a rank's own data beyond 4 MiB has remote homes until they move, which is at the barrier after a bulk write.
- **Test.** The finding's script, and `HomeMap.ArenaBeginsAtItsRankAndContinuesOverAllRanks`.
- **Rejected.** Storing homes in snapshots helps neither existing snapshots nor a first step that writes the whole allocation.
