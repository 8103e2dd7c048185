# `tidemark restart` failed and exited with 0

Findings: `restart_after_reinstallation`. Found by the tester of the operator's tools, a model.

## Symptom

After `tidemark` had been installed again, the launcher could not execute `tidemark (deleted)`.

## Cause

The launcher read `/proc/self/exe` at each start of a node.

## Fix

It reads the link once.

## Cost

None.

## Test

The script.
