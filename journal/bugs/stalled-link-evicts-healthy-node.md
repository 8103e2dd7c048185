# A host without large packets had a healthy node evicted

Finding: `one_host_drops_large_packets`. Found by the tester of the cluster, a model.

**Symptom.** The faulty host stayed, had the only copy of a shard, and stalled the job.

**Cause.** A stalled link whose ends both answered probes was always a tie, which the higher index lost. Admission used only small probes.

**Fix.** The ends exchange their numbers of impaired links in a `StallReport`. A joining node first exchanges a `LargeProbe` with up to
eight members.

**Reopened.** In one run of `make test-findings` in CI, node 3 was evicted for its link to the faulty node 0, and the job then stalled. The script
failed in 2 of 16 further runs. If the faulty host has only one stalled link, the tie had remained, which explains that run's messages.
[The fix for a host that cannot send large packets](one-host-cannot-send-large-packets.md) resolves it.

**Cost.** Two message types, and up to 160 kB per join.

**Test.** `Failure.NodeThatReceivesNoLargePacketsIsEvictedUntilItDoes`, and the script.
