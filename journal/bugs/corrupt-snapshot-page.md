# A corrupt page refused `--resume`, although the previous generation was intact

Findings: `corrupt_page_in_newest_snapshot`. Found by the developers, models, who had documented it as a limit.

## Symptom

One changed byte ended each resume with status 1, until someone removed the newest manifest.

## Cause

The coordinator selected the generation by manifests and indexes. Pages were verified only while they were loaded.

## Fix

The members verify all pages before the selection. The parts are first divided among them, so a shared directory is
verified once, in parallel; all members are then asked for what remains. A skipped generation never counts as the
complete one that the next snapshot keeps.

That rule first went by the job's ID, which a rerun of one `tidemark node` line repeats, so the rerun kept the corrupt generation and
removed the intact one (`rerun_keeps_corrupt_generation`, by a tester of the operator's tools, a model). The manifest that was the newest at the
resume now counts as skipped too. A first attempt verified the pages of each generation that existed at the node's start. That dropped the
job's own generation after a node had rejoined on local disks (`rejoined_node_removes_previous_generation`, by a tester of the fixes, a model).

## Cost

A resume reads each page twice, and once more for each failure during it.

## Test

The script, `SnapshotJob.CorruptPageGivesPreviousGenerationAndThenRefusal` and
`SnapshotStorage.SkippedGenerationDoesNotReplaceTheResumedOne`.

## Rejected

Falling back during the load would have to undo the regions and pages that the replicas already hold.
