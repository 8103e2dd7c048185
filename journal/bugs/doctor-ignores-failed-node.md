# `doctor` passed although one node had failed its trial job

Findings: `doctor_with_one_unusable_host`. Found by the tester of the operator's tools, a model.

## Symptom

With a read-only `--snapshot-directory` on one of three hosts, `doctor` exited with 0.

## Cause

The trial job is an ordinary job, which succeeds on a majority.

## Fix

For `doctor`, the launcher names each node that failed or was lost, and exits with 1.

## Cost

None.

## Test

The script.
