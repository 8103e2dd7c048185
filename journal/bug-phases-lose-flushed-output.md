# With `--restart phases`, a crash loses output that was flushed before a commit

Findings: `phases_lose_flushed_output`. Found by the tester of the operator's tools, a model.

## Symptom

Under `tidemark node --restart phases`, a program flushes its output before each commit, as rule 6 of
docs/restartable.md demands. The reader is slow, and the node crashes: 67 of 300 lines were lost.

## Cause

`WorkerSupervisor::requires_delivery` delays only checkpoints and input logs until the output is delivered. A commit,
after which a start in `main` does not repeat the output, does not wait.

## Fix

None yet.

## Test

The script.
