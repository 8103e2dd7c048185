# The cleanup on local disks kept a damaged generation instead of an intact one

Findings: `local_disks_keep_damaged_generation`. Found by the tester of the open leads, a model.

## Symptom

After a resume had skipped a damaged generation, the next snapshot removed the intact one. One more damaged
file then left nothing to resume.

## Cause

A host has only some parts, so it kept the newest earlier manifest without verifying it.

## Fix

Each host reports which of its parts are intact when it receives a manifest. The coordinator selects the
newest complete earlier generation, and tells all hosts which files to keep. A shared directory is the same
code with one report.

## Cost

Each host reads the indexes of up to three generations per snapshot: 24 bytes per 256 KiB.

## Test

The script, and `LocalDisks.DamagedGenerationDoesNotDisplaceIntactOne`, in which the damage occurs while the
job runs.

## Rejected

Remembering what the resume has skipped misses later damage, and a manifest that an interrupted snapshot has
left on some hosts.
