# `doctor` erased a job's crash markers

Findings: `doctor_erases_crash_markers`. A tester, a model, suspected `doctor --run-directory`, which is no option of `doctor`.
The developers reproduced it with `--job-id`.

## Symptom

After a crash of all nodes and a run of `doctor` with the job's options, the job's line began at step 0 silently.

## Cause

With the job's `--job-id` and layout, the trial job had the job's key, and so its markers and its membership record.

## Fix

The trial job has its own ID.

## Test

The script.
