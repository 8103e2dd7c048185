# Jobs removed or overwrote each other's TMPDIR

Findings: `other_job_removes_resumed_tmpdir` and `resumed_copy_changes_tmpdir_of_running_job`. Found by the tester of sites (a model).

**Symptom.** An unrelated job removed the scratch files of a resumed job's ranks. A job that resumed a copy of a snapshot reset those of the running original. Both ended with 0.

**Cause.** Restored ranks keep the first job's directory. Only the first of them locked it, and each took any other lock for that of its own node.

**Fix.** Every restored rank keeps a shared lock, and the link `owner` names the job and its snapshot directory. A rank waits 5 s for another job's lock, and then fails. It takes over
from a job with the same snapshot directory, which its rollback has superseded. The marks of superseded jobs could not serve for that, because a copy has them too. A node's exit now also removes abandoned directories, since a resumed job left its ranks' files behind.

**Cost.** One descriptor in each restored rank. A copy cannot be resumed on a host where the original runs.

**Test.** The scripts.
