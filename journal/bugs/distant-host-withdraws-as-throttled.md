# A healthy host with a long round trip withdrew as throttled

Finding: `distant_host_withdraws_as_throttled`. Found by the tester of drains and membership, a model. A regression of [the withdrawal for a throttled link](../decisions/throttled-links.md).

**Symptom.** With a round trip of 50 to 160 ms and no rate limit, the only host of a third domain left with "its link carries only 5.8 Mbit/s", and never joined again.

**Cause.** The time of a probe of 256 KiB was taken for the bandwidth. During TCP's slow start, that probe and its reply take about nine round trips.

**Fix.** During its test, the node also sends an empty probe in each tick. It withdraws only if one of them has returned before the next tick, within 31 ms.

**Rejected, by reasoning.** Subtracting a multiple of the empty probe's time: the queue of a throttled link inflates that time, and the same allowance would admit a node that is still throttled.

**Cost.** Up to 240 small datagrams and their replies in each test. A throttled link is not noticed if its round trip exceeds about 25 ms, or while its queue never empties.
A round trip just below that bound, with a slow start for each probe, could still pass for a throttled link (computed; the tester saw no withdrawal at 30 ms).

**Tests.** The finding, and `Throttling.NodeWithHighLatencyStays`.
