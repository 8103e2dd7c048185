# One hung checkpoint disk stalled the job

Findings: `checkpoint_disk_hangs`, `spare_checkpoint_disk_hangs`. Found by the testers of automatic restart and of the
open leads, both models.

## Symptom

With one node's checkpoint file system frozen, no step and no recovery finished, and `status` called the job healthy.

## Cause

The store applied its timeout of 30 s only to a full queue of inputs. Parts of checkpoints, the opening of a replay's
files and a worker's own calls had none.

## Fix

The store counts the ticks in which tasks are queued and none ends. After 30 s it fails all its shards and waiting
replays, until the disk completes a task. No signal interrupts a call on a frozen disk, so a worker leaves the `open`
and the writes of a checkpoint to a library thread, and abandons the call after 30 s. The rank is then unprotected.

## Cost

One more thread per worker, and two thread switches per 256 KiB of an image.

## Test

Both scripts, which are slow, `CheckpointStoreTest.HungDiskFailsItsShardsAndWaitingReplaysUntilItReturns` and
`DiskCallsDeathTest.CallsTimeOutUntilAHungOneReturns`.

## Not covered

`statfs` and `close` in a worker have no timeout. Neither blocked in the scripts, but both can on a network file system.
