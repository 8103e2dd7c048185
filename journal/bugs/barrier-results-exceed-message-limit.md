# Large barrier results exceeded the message limit and ended the nodes

Findings: `large_barrier_result_ends_nodes` and `large_reduction_ends_recovery`, by the tester of the clients and
connectors and the tester of stress and limits (models).

- **Symptom.** With 257 broadcasts of 1 MiB in one barrier, or with five array sums of 1 MiB and one crash, nodes ended
  with "a message of ... bytes exceeds the limit". All shared memory was lost.
- **Cause.** `BarrierRelease` had a barrier's merged results in one message, and `RecoveryReport` the unrounded sums of up to three.
  The transport threw above 256 MiB.
- **Fix.** [A message has no limit](../decisions/large-messages.md). Only rounded results travel down in a recovery.
- **Tests.** Both scripts, `FrameTest.LargeMessagesTravelInFragments` and `DeliveryTest.MessageOfAnySizeArrivesOnEachLane`.
