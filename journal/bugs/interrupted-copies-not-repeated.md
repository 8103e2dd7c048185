# A snapshot was not repeated after the loss of its coordinator

Finding: `interrupted_local_snapshot_is_not_repeated`. Found by the tester of the operator's tools (a model).

**Symptom.** The coordinator was lost with its disk during the second copies, and the job ran on without a complete snapshot.

**Cause.** The other nodes took their manifests for a finished snapshot.

**Fix.** A node that has received a manifest but no result requests another snapshot in the next epoch.

**Cost.** None.

**Test.** The script.
