# A grant during a subprocess, and the local rank of a wrapper

Both tests failed in CI, and keep their assertions.

| Test | Why it failed | Change |
|---|---|---|
| `EarlyRelease.GrantAfterASubprocessWaitsForTheBackup` | The wait for a rank's last subprocess now takes a checkpoint, after which its outputs wait for the backup again. So no grant had to be delayed | The rank waits for its subprocess after the acquire instead of before it |
| `WorkerEnvironment.WrapperSeesItsRankInsteadOfAnInheritedOne` | A wrapper exited before the next one of its node started, which then got its local rank. The manual promises uniqueness only among running workers. The same command did so in 13 of 300 runs of f159f489 under load | No wrapper exits before all four have started |

`Drain.SpareWithoutMemoryGetsNoReplicaAfterACrash` passed 0 nodes per host for even seeds, a division by zero that only the sanitizer showed. Those seeds now have all nodes on one host.

A model that did not write them has reviewed the three changes, and found each old test wrong and each new one as strict. It also found the later change of `verify_fencing` stricter.
