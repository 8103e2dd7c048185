# `SIGTERM` to a `tidemark node` repeats a rank's whole incomplete line

Findings: `stopped_node_repeats_incomplete_line`. Found by the tester of the operator's tools, a model.

## Symptom

A rank has printed a long line, or binary data without a newline, over 20 committed steps, and its node gets `SIGTERM`.
All those writes appear twice, not only the last one.

## Cause

`OutputForwarder::finish_output` writes the incomplete lines unless the job has succeeded. The log counts them as
unwritten, so the rank's successor writes them too.

## Fix

A node that ends while its job may continue on others leaves the incomplete lines to the successors. If all nodes get `SIGTERM`, there are none,
so the output of that failed job lacks its ranks' incomplete last lines (`stopped_job_drops_incomplete_line`). A node cannot know whether the others are stopping.
The fix stays, because that job exits with 143, whereas the repetition had status 0.

The tester of the fix, a model, found that it also dropped the line of an unprotected rank, which no replay repeats. A restartable program then
exited with 0 (`stopped_node_loses_unprotected_line`). The node now writes the lines of such ranks.

## Test

The script.
