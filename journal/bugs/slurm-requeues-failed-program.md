# `job.sbatch` requeues a failed program if a node was lost earlier

Findings: `slurm_requeues_failed_program`. Found by the tester of the operator's tools, a model.

## Symptom

The job survives one crash, and its program later fails, or `SIGINT` to a node ends it. The script says that the run did
not survive the loss, and requeues the job instead of ending it with 1.

## Cause

The script takes any missing report for the cause of the failure. The reports do not say whether the program or an
outage has ended the job, and a program may exit with any status after `TDM_ERROR_UNAVAILABLE`.

## Fix

A node's report has `program_error` if its worker has ended the job, and had learned of no lost rank or outage. The script
requeues no such job, and none that is unverified or has status 130.

## Test

The script.
