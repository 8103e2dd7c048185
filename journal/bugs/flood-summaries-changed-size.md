# `tidemark-flood` could not resume an early snapshot with the same worker count

Findings: `flood_snapshot_of_0_1_0`. Found by the tester of the operator's tools, a model.

## Symptom

With snapshots of 0.1.0 and of 77f5cb6, mapping `flood.summaries.2` failed with two sizes.

## Cause

`Summary` had gained a field, and its region had kept its name.

## Fix

The region has a new name, because stored snapshots have both sizes under the old one. It matters only at the
last barrier, where rank 0 summarizes the grid itself if the new region is empty.

## Test

The script, and `StoredFloodSnapshot.ResumesWithTheSerialResult` on snapshots of three commits, also of their
last barrier.
