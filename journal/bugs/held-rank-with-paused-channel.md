# A moving rank's hold never expired

**Symptom.** After one pause or partition, a job of 24 ranks with locks and commit checkpoints hung while ranks moved back, in 3 of about 12 runs.

**Cause.** The node paused a held rank's channel at its next input record. When the hold expired, a queued checkpoint began another at once, and the channel stayed
paused. A hold expires only while a request waits, and the node had read none. The simulator missed it, because it has no paused channels.

**Fix.** A hold pauses the channel only while a request waits. The same campaign then passed 12 of 12 runs. Test: `Holds.PauseTheChannelOnlyWhileARequestWaits`.
