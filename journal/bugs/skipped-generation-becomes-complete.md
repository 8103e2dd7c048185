# A skipped generation that became complete was taken for another job's

Findings: `generation_completed_after_resume`. Found by the tester of the open leads, a model.

## Symptom

A part arrived after `--resume` had fallen back. Every snapshot of the job then failed with `another job has
written`.

## Cause

A later manifest counted as inherited only while its generation was damaged.

## Fix

The plan names the newest manifest that it has seen, and every node learns it with the ID of the resumed
generation. That manifest is inherited in any state.

## Test

The script, and `SnapshotStorage.SkippedGenerationMayBecomeComplete`.

## Rejected

Accepting every manifest with the resumed generation's `job_id` would let a job replace the snapshots of its
predecessor while that still runs.
