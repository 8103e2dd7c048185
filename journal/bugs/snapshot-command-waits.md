# `tidemark snapshot` missed its snapshot, or took a node's failure for the job's end

Findings: `snapshot_command_with_short_steps`, `snapshot_command_fails_with_one_node`. Found by the tester of
the operator's tools, a model.

## Symptom

With steps of milliseconds the command waited on after its snapshot was durable. If a node crashed while it
waited, it sometimes reported that the job had ended.

## Cause

It waited for a barrier beyond the count in the reply to its request, which could already include the
snapshot's barrier. A request that a node had accepted was never repeated.

## Fix

It takes the count from before the request, and asks again if a snapshot of exactly that barrier appears.
`snapshot` and `status` repeat an accepted request that gets no reply, up to twice.

## Test

Both scripts.
