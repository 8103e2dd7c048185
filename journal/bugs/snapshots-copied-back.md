# Snapshots that were copied back counted as another job's

Findings: `snapshots_copied_back_refuse_resume`. Found by the tester of the operator's fixes, a model.

## Symptom

After `--resume archive --snapshot-directory scratch` and `cp scratch/* archive`, `--resume archive` refused.

## Cause

A job that wrote to another directory began a new lineage, without a reference to the one that it continued.

## Fix

Its manifests name the newest manifest of the source directory in `predecessor_checksum`. A lineage whose newest manifest
is named so does not count as another job's.

The writer's own check first kept the old rule, so each snapshot of the job that resumed there failed
(`snapshots_fail_after_copy_back`, by another such tester). Both checks now use `find_final_lineages`.

## Cost

8 bytes per message of a resumed job. The directory needs the last manifest of each intermediate lineage.

## Test

The script, and `SnapshotStorage.LineagesMayShareADirectoryOnlyIfEachContinuesThePrevious`.

## Rejected

Passing on `lineage_id` would mix up the members of an ensemble that all start from one snapshot.
