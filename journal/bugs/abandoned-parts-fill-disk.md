# The parts of an interrupted snapshot blocked all later ones

Findings: `abandoned_parts_fill_snapshot_disk`. Found by the tester of the operator's tools, a model.

## Symptom

With room for 3.2 generations, one kill during a snapshot made every later snapshot fail with `ENOSPC`, also
after a resume.

## Cause

Parts without a manifest were removed only after a later snapshot had succeeded.

## Fix

Before the first snapshot of an epoch, each node removes the files of barriers that have no manifest, if they
are earlier or were present at its start.

An evicted coordinator may still publish such parts. The node therefore renames a part, looks for a manifest
again, and only then removes it; a coordinator publishes first, and then verifies all parts. One of the two
sees the other, so a snapshot is never confirmed without a part.

## Cost

If two jobs write their first snapshots to one directory at once, one can make the other's fail before it has
finished its own.

## Test

The script, `SnapshotStorage.AbandonedPartsAreRemovedBeforeTheNextSnapshot` and
`SnapshotStorage.SnapshotWithRemovedPartIsNotConfirmed`.
