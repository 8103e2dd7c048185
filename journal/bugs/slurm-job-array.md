# `job.sbatch` confused the last task of an array with the whole array

Findings: `slurm_job_array`. Found by the tester of the open leads, a model.

## Symptom

That task got no snapshot at its time limit, or requeued the finished tasks.

## Cause

Its `SLURM_JOB_ID` is the array's ID, with which `squeue` and `scontrol` select all tasks.

## Fix

The script selects `ARRAY_TASK`. Tasks also refuse to share a `STATE_DIRECTORY`, in which they would resume
each other's snapshots.

## Test

The script, with Slurm 22.05.
