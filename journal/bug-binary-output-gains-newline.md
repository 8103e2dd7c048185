# Output that does not end with a newline gains one

Findings: `binary_output_gains_newline`. Found by the tester of the operator's tools, a model.

## Symptom

`tidemark run -- ./solver >result.bin`, or `tidemark node`, with one rank that writes binary data. The file is one byte
longer than the program's output. No failure is needed.

## Cause

`LineMerger::close_source` completes a source's last line even if no other text follows.

## Fix

None yet.

## Test

The script.
