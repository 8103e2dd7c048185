# A cut-off host with half of the nodes evicted all healthy hosts

Finding: `isolated_large_host_evicts_healthy_hosts`. Found by the tester of clients and paging, a model.

**Symptom.** With 3 + 1 + 1 nodes and an outside store, the isolated first host evicted the two others. It could not commit, and its loss then lost the job.

**Cause.** `Prober::has_majority` counted nodes, so that host acted at once while the healthy ones waited as a minority.

**Fix.** Among three or more hosts, one host alone is no majority, and most of the hosts are one. The prober samples one node of up to eight other hosts for that,
because the sample of the ring can lie wholly on a large host. Jobs with one node for each host, or with two hosts, are unchanged.

**Cost.** Up to eight more probed nodes during a suspicion. If all other hosts really fail, the last one evicts them 6 s later, and could not commit anyway.

**Tests.** The finding, and `HostMajority.IsolatedHostIsEvictedHoweverManyNodesItRuns`.
