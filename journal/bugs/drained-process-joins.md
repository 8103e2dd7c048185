# A node that was waiting to join ignored its drain

**Found by** the tester of membership and the operator's tools, a model. `tidemark drain` exited with 0, both nodes joined 2 s later, and switching them off lost the job.

**Cause.** Only a process that had been evicted honoured `drained_nodes`. Any other counted as started after the drain. And a second drain of such a node succeeded at once, without a new record.

**Fix.** The record has the epoch of each node's last drain. A process that has found the job at an earlier epoch stays out and exits with 143. A request is complete only
after a drain that follows its own first epoch, so a repeated drain costs one epoch.

**Wrong guesses.** The epoch of a process's first record, and then that of its first read of the store, made a new process count as drained in the model, whose store returns
outdated values. The process now takes the newest epoch of its first 300 ms with a record. If it errs, it exits, and must be started again.

**Not fixed.** A process that can reach neither the store nor any member during the whole drain cannot tell that it precedes it, and joins when it can (from reading).

**Tests.** `Drain.ProcessThatWaitsToJoinStaysOut`, `drained_nodes_join_after_drain`.

**Cost.** The record has a new last field, and the protocol version is 13. A record of the earlier release still decodes: `ServiceTest.JobFormsInAStoreWithTheRecordOfAnEarlierRelease`.
