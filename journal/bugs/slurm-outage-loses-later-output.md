# `job.sbatch` lost the output of a machine after an outage

Finding: `slurm_outage_loses_later_output`. Found by the tester of the operator's tools, a model.

**Symptom.** The job had status 0 without the result of a rank whose machine had returned from an outage of 115 s.

**Cause.** The step's connection was in TCP's retransmission back-off. `srun` abandons it 60 s after the task's exit, and the script took its status from the reports alone.

**Fix.** The task is now a shell that outlives a successful node. It writes a marker to standard error and waits up to 300 s for the answer, which a
`sed` beside `srun` sends to its input. The script exits with 1 unless the step of each node with a report of success has succeeded.
Files for the output were rejected: appends over NFS are not atomic, and a power loss would lose the cached ones.

**Cost and limits.** Standard error arrives in whole lines, so a progress bar without newlines appears late. A step's connection that TCP has
given up is not replaced, and the job then exits with 1. Output that is in transit when its machine fails is still lost.

**Test.** The finding's script. With the previous `job.sbatch`, the job has status 0 without the result of rank 2.
