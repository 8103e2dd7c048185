# The nodes of a silent host were evicted in several epochs

Found by a run of 1,000 nodes on 250 real machines. It is fixed.

- **Symptom.** A machine with four nodes lost power. Its outer nodes were evicted after 2 s, and its inner ones after 9 s. The job stood still meanwhile, and its recovery began again.
- **Cause.** Heartbeats went only to the two ring neighbours, which for an inner node are on its own host. Other nodes probed it once the outer ones were silent, and a first contact gets
  a grace of 25 ms per node, at most 10 s. The two outer nodes could also time out more than the batching delay of 100 ms apart.
- **Fix.** A second ring visits the hosts in turn, so each node also has heartbeat partners on other hosts. While a silent node's host has members that nobody has accused, the
  coordinator merges requests for 300 ms. With one node per host, or one host, both rings are equal and nothing changes.
- **Rejected, by reasoning.** Without the grace for a silent node's host, one paused process would get its healthy neighbours evicted over slow first contacts. Replacing the first
  ring would lose the proof of an exit that only the same host has.
- **Result.** 48 nodes on 12 network namespaces, one run each: three evictions, the last 3.3 s after the loss, became one after 1.9 s.
- **Cost.** Up to four partners instead of two, and up to 0.2 s more until a single silent node of such a host is evicted.
- **Still slow.** The inner hosts of three or more adjacent ones take the grace, and so do the inner nodes of a host with far more nodes than any other.
- **Tests.** `SilentHost.IsEvictedInOneEpochAfterOneTimeout` and `Scale.SilentNodeOverSlowFirstContactsLeavesTheRestOfItsHostInTheJob`.
