# `tidemark export --output /dev/stdout` truncates the file to which it should append

Findings: `export_truncates_standard_output`. Found by the tester of the operator's tools, a model.

## Symptom

`tidemark export DIR --region NAME --output /dev/stdout >>series.bin` erases the earlier contents of `series.bin`.

## Cause

`write_export_file` opens the path again with `O_TRUNC`, instead of writing to the open descriptor.

## Fix

None yet.

## Test

The script.
