# Rank 0 silently reads an empty input after a move to a node that has none

Findings: `node_without_input_gives_end_of_file`. Found by the tester of the operator's tools, a model.

## Symptom

Contrary to docs/guide/operations.md, only the `tidemark node` of rank 0 gets the standard input. The job works until that
node crashes. Rank 0 then reads 0 bytes instead of 1,000, without a message.

## Cause

Each node reads its own input, and the nodes do not compare them. `InputReader` detects a shorter input only beyond 256
KiB.

## Fix

The nodes compare a replicated length and hash; see [output-by-offset](../decisions/output-by-offset.md).

## Test

The row `input_on_one_node` of `tests/contract`.
