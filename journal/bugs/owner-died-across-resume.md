# `--resume` lost a pending `TDM_OWNER_DIED`

Findings: `owner_died_across_resume`. Found by the tester of the open leads, a model.

## Symptom

A rank died in a critical section, and a snapshot preceded the next acquire. In the resumed job that acquire
returned `TDM_OK` on half a transfer.

## Cause

A snapshot did not store the orphaned locks.

## Fix

Each node records those of its ranks when it arrives at the barrier, the manifest lists them under the
optional key `orphaned_locks`, and the resume gives them to shard 0.

## Cost

If the lock is acquired between that node's arrival and the barrier, the resumed job reports the death again.
Snapshots of earlier releases lack the list.

## Test

The script.

## Rejected

Postponing snapshots while a lock is orphaned would end them for good if no rank acquires it again.
