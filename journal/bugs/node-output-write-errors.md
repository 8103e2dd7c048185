# `tidemark node` dropped output that it could not write

Findings: `node_output_to_full_disk`. Found by the tester of the operator's tools, a model.

## Symptom

With its standard output on a full disk, a node exited with 0 and no message.

## Cause

`OutputForwarder` ignored the results of its writes.

## Fix

The node keeps the first error other than `EPIPE`, prints it, and exits with 1, as the launcher does.

## Cost

None.

## Test

The script.
