# `job.sbatch` succeeds although a node has reported damaged output

Findings: `slurm_ignores_output_error`. Found by the tester of the operator's tools, a model.

## Symptom

Under `job.sbatch`, workers run as `./solver | tee -a log`, and one node crashes. The node that continues the rank
reports the repeated lines and exits with 1, but Slurm records the job as `COMPLETED`.

## Cause

The script succeeds if any report has status 0, and skips the nodes with another status. `run_node` turns only the
affected node's status into 1.

## Fix

None yet.

## Test

The script.
