# Nodes outlived a launcher that was killed during or after a silence

Finding: `k39_stopped_launcher_killed`, and the kill within 2 s after a network outage, which had no script. Found by the
tester of the known bugs, a model.

**Symptom.** All agents, nodes and workers kept running.

**Cause.** An agent guessed from the time of its last input whether the end of that input meant a killed launcher or a lost
machine.

**Fix.** A subshell beside each ssh client waits for the end of the launcher's supervisor, and then sends an explicit command.
A lost machine sends none. If the ssh clients are killed at the same time after a silence, an agent receives the same as after
the loss of that machine, and must continue.

**Cost.** One idle shell per host. A launcher that kills its job waits up to 1 s for the ssh clients.

**Tests.** The script, and `RunningSshJob.LauncherKilledDirectlyAfterAnOutageLeavesNothing`.
