# An unwritable snapshot directory kept a node from rejoining

Findings: `read_only_snapshot_directory_blocks_rejoin`. Found by the tester of the operator's tools, a model.

## Symptom

After the directory had become read-only, an evicted node exited instead of rejoining, and a job on two nodes
was lost.

## Cause

Each incarnation of a node ran the checks of a job's start.

## Fix

The error ends the job only in epoch 1. A node that joins later serves the job, and only its snapshots fail.

## Cost

One host with an unusable directory ends the start at once, instead of being left out after `--start-timeout`.

## Test

The script.
