# `--report /dev/stdout` erased the job's output

Findings: `report_to_standard_output_erases_log`. Found by the tester of the operator's tools, a model.

## Symptom

With the standard output in a regular file, only the report remained, and the status was 0.

## Cause

The report's path was opened again and truncated.

## Fix

A report or trace whose path is the file of the standard output or error is written through that descriptor,
without truncation.

## Cost

None.

## Test

The script.
