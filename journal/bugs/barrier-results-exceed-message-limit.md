# Large barrier results exceed the message limit and end the nodes

Findings: `large_barrier_result_ends_nodes` and `large_reduction_ends_recovery`, by the tester of the clients and
connectors and the tester of stress and limits (models). It is open.

- **Symptom.** With 257 broadcasts of 1 MiB in one barrier, or with five array sums of 1 MiB and one crash, nodes end
  with "a message of ... bytes exceeds the limit". All shared memory is lost.
- **Cause, from reading.** Only a single commit has a limit, which counts 8 bytes for an `ExactSum` that can take 260.
  `BarrierRelease` has a barrier's merged results in one message, and `RecoveryReport` those of up to three. The
  transport throws above 256 MiB.
- **Fix.** None was tried. Each finding's `FINDING.md` has a proposal.
