# A resumed job started again under its launcher, which dropped the output

Findings: `resumed_job_restarts_and_drops_output`. Found by the tester of the operator's tools, a model.

## Symptom

All nodes of `tidemark run --resume` were killed and restarted. The job exited with 0, and its result was never printed.

## Cause

With `--resume`, restarted nodes ignored the lost job and formed a new one. Its streams had the old IDs and began at
offset 0, so the launcher discarded them as a replay.

## Fix

Only nodes without a launcher replace a lost job. Under a launcher the job ends with 1 and the reason, as it does without
`--resume`. A new `tidemark run --resume` has another key, and so continues at once.

## Test

The script.
