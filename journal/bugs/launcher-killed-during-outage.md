# A launcher that was killed at the end of an outage left its job running

Found by `RunningSshJob.LauncherKilledDirectlyAfterAnOutageLeavesNothing`, which failed in 2 of 27 runs under load.

**Symptom.** Agents, nodes and workers kept running, although their ssh connections worked again.

**Cause.** With a signal and no reachable node, the supervisor concluded that the job had ended. It then killed the ssh clients
together with the subshells that send the command to abort.

**Fix.** After the launcher's death, the supervisor only waits for the time to abort.

**Cost.** None.

**Test.** `RunningSshJob.LauncherKilledDirectlyBeforeTheEndOfAnOutageLeavesNothing`.
