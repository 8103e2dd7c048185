# `job.sbatch` was not requeued during an outage of the controller

Findings: `slurm_controller_down_at_requeue`. Found by the tester of the operator's tools, a model.

## Symptom

The job ended as `FAILED` after its last snapshot, instead of being requeued.

## Cause

The script took the empty output of a failed `squeue` for a cancellation, and repeated no failed `scontrol requeue`.

## Fix

It repeats a failed `squeue` for up to an hour, also before it asks `sinfo` for failed machines, and tries the requeue three times.

## Not covered

If the outage outlasts the time limit, the controller may end the job before the script reaches it.

## Test

The script.
