# An unfinished job in an external store blocked every later run

Findings: `second_resume_with_external_store`. Found by the tester of the operator's tools, a model.

## Symptom

The second `--resume` with `--membership-directory` was refused, and so was each repetition.

## Cause

The store kept the record of the stopped job under the same name. The new nodes saw that all copies were gone,
and exited without changing it.

## Fix

Such a node discards the record and returns to the formation, which replaces the record by a swap: with a new
job under `--resume`, and otherwise with an ended one that refuses this run only. A job whose nodes merely do
not answer is never replaced.

## Cost

A minority of restarted nodes waits for `--start-timeout` before it fails.

## Test

The script, `Formation.ResumedJobReplacesAnUnfinishedJobWithoutNodes` and
`Formation.UnfinishedJobWithoutNodesIsAnErrorAndNoColdStart`.
