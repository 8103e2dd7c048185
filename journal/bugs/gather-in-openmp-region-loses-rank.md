# A gather in a parallel loop made the replay diverge

The tester of the clients and connectors, a model, found it.

**Symptom.** Threads called `tdm_gather_cells` while they filled and cleared their own rows of a work array. After one crash, "the program writes bytes ... unlike the failed process".

**Cause.** A gather closed and packed all windows. That stored other threads' transient values in the region and its page mask, so a commit's pages depended on timing.

**Fix.** A gather and `tdm_copy_tiled_array` pack nothing. They read the region, and take the rank's own cells of chunks that are open for writing from the window's read-only alias, with the same check for poison.
Packing only the source would have left the bug for threads that write the array from which they gather.

**Tests.** `gather_in_openmp_region_loses_rank`, and `TiledArrays.GatherSeesUncommittedWritesOfItsRank`.
