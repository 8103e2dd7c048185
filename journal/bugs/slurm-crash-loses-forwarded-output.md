# Under Slurm, a machine's crash loses the output that Slurm had buffered

Findings: `slurm_crash_loses_forwarded_output`. Found by the tester of the operator's tools, a model.

## Symptom

Under `job.sbatch`, a rank prints faster than the job's output is written, and its machine crashes. The job is
`COMPLETED` with 38,148 of 40,000 lines. Without a slow reader, writes of 1 MiB lost 6,300 of 2,000,000 lines in one
run.

## Cause

Without a launcher, output counts as delivered once the node has written it to its standard output, and a replay omits
it. Under `srun` that is a pipe to `slurmstepd` on the same machine.

## Fix

The script prints the files of the run directory; see [output-by-offset](../decisions/output-by-offset.md).

## Test

The script.
