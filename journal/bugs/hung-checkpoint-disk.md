# One hung checkpoint disk stalled the job

Findings: `checkpoint_disk_hangs`, `spare_checkpoint_disk_hangs`. Found by the testers of automatic restart and of the
open leads, both models.

## Symptom

With one node's checkpoint file system frozen, no step and no recovery finished, and `status` called the job healthy.

## Cause

The store applied its timeout of 30 s only to a full queue of inputs. Parts of checkpoints, the opening of a replay's
files and a worker's own calls had none.

## Fix

The store counts the ticks in which tasks are queued and none ends. After 30 s it fails all its shards,
until the disk completes a task. No signal interrupts a call on a frozen disk, so a worker leaves the `open`
and the writes of a checkpoint to a library thread, and abandons the call after 30 s. The rank is then unprotected.

## Cost

One more thread per worker, and two thread switches per 256 KiB of an image.

## Test

Both scripts, which are slow, `CheckpointStoreTest.HungDiskFailsItsShardsAndWaitingReplaysUntilItReturns` and
`DiskCallsDeathTest.CallsTimeOutUntilAHungOneReturns`.

## Defects of the first fix

The tester of these fixes, a model, found both.

`frozen_backup_disk_ends_recovery`: waiting replays also failed after 30 s, which lost a rank whose only checkpoint was on a disk that
then returned. They now wait for `--unavailable-timeout`. Tests: the script, and `CheckpointStoreTest.ReplayOutlastsTheWriteTimeout`.

`hung_disk_timeouts_add_up`: each worker waited for its own 30 s, one after the other if they shared a lock. The node now publishes
its store's timeout to its workers, whose calls then fail at once. Tests: the script, and the first call of `DiskCallsDeathTest`.

## Not covered

`statfs` and `close` in a worker have no timeout. Neither blocked in the scripts, but both can on a network file system.
