# A worker was told that the job had ended while it continued

Findings: `k32_false_job_ended`. Found by the tester of the known bugs, a model.

## Symptom

A worker that survived the `SIGTERM` of its node printed "the job has ended", and the job then finished with 0.

## Cause

A node refused its workers' requests with that text for every result.

## Fix

A node that ends alone gives its own reason.

## Cost

None.

## Test

The script.
