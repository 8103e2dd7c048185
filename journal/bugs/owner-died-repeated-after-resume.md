# A resumed job repeated `TDM_OWNER_DIED`

Findings: `owner_died_repeated_after_resume`. Found by a developer, a model, as the cost of storing orphaned locks.

## Symptom

A rank got `TDM_OWNER_DIED` just before a snapshot's barrier, and the resumed job reported that death again.

## Cause

A node listed its orphaned locks at its arrival, after which a slower rank could still acquire one.

## Fix

It lists them when it applies the release. An earlier acquire returns only after the orphan is cleared. The message of a
later one carries the next barrier count, so the node defers it until the release is applied.

## Cost

None.

## Test

The script. `owner_died_across_resume` covers the death that was not yet reported.
