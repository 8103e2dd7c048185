# `tidemark export --output /dev/stdout` truncates the file to which it should append

Findings: `export_truncates_standard_output`. Found by the tester of the operator's tools, a model.

## Symptom

`tidemark export DIR --region NAME --output /dev/stdout >>series.bin` erases the earlier contents of `series.bin`.

## Cause

`write_export_file` opens the path again with `O_TRUNC`, instead of writing to the open descriptor.

## Fix

A path that leads to one of the command's own descriptors of a regular file is written through that descriptor. Pipes and
devices are still opened again. A failed write of the list of regions, which was ignored, now gives status 1.

## Cost

A caller that passes a descriptor of a longer file must truncate it, as the shell's `>` does.

## Test

The script.
