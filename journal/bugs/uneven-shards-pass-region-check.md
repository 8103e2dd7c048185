# Uneven shards pass the check of a new region

Finding: `uneven_shards_pass_region_check`, by the sixth tester of the core (a model), from reading the check.

- **Symptom.** Two ranks on three nodes with 300 MiB each map 320 MiB. The call succeeds, and the job ends when the region is
  written, because one node has both shards. Five ranks on four nodes did the same with 440 MiB. On two nodes the call fails, as promised.
- **Cause.** `RegionDirectory::check_capacity` divides the replicas equally among the nodes that have any.
- **Fix.** It rounds the number of shards per node up, as the memory forecast does.
- **Test.** The script.
