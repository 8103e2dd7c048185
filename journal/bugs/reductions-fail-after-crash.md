# After one crash, the results of large reductions were discarded

Finding: `reductions_fail_after_crash`. Found by the tester of the core, a model. It is a regression of [the bound on reductions](reductions-exceed-memory-limit.md).

**Symptom.** A job with 8 MiB of sums in each step fitted its limit without a warning. After a crash, reading them failed, and the job ended.

**Cause.** A node decided from the ranks and replicas that it had at that time, and a crash adds to both.

**Fix.** Only ranks that have never restarted or moved count, with their contributions to the barrier in question. A failure therefore makes the check no stricter, also when a
recovery repeats it. The root, and a node with a lower limit, warn once if the reductions would not fit after a failure.

**Rejected.** A decision from the load after one failure refuses jobs that run today, and a second failure would still change it.

**Cost.** After the failure the node can exceed its limit, with a warning, as at 98936ca6: it used 246 of 240 MiB. In a cgroup it would be killed.

**Limit, from reading.** A barrier whose arrays were discarded can have values for a rank that reads them only after a recovery. A new root with less memory sees the whole total for the first time.
[A later fix](root-crash-discards-reductions.md) addresses both, and replaces the rule above.

**Test.** The finding. The tester's script passed at any warning; this one requires the warning and the job's success.
