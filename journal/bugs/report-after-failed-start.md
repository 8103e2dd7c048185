# A job that failed to start left no report, or the previous one

Findings: `report_after_failed_start`. Found by the tester of the operator's tools, a model.

## Symptom

With a port in use, `tidemark run` left an empty report, and `tidemark node` the previous job's.

## Cause

Exceptions before the start of the nodes bypassed the code that writes the report.

## Fix

Both commands write a report with `exit_status` 1 for any exception after their options are parsed.

## Cost

None.

## Test

The script.
