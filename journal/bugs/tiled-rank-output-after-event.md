# A rank with a tiled array takes no interval checkpoint

Finding: `tiled_rank_output_after_event_loses_rank`, which is **open**. Found by the fixer of `printed_thread_timer_loses_rank`, a model.

## Symptom

A rank prints a time that another thread has measured, and fails before its next commit. Its replay diverges, and the job ends with 1.

## Cause

`take_interval_checkpoint` declines in a rank with tiled arrays, because no image has their windows.

## The attempt

`run_interval_checkpoint` got a `ClosedWindowScope`, as a synchronization call has. That packs the written chunks into their regions,
whose dirty pages the checkpoint saves. Variants of the finding ran three times each:

| Before the output, the rank | Unchanged | With the scope |
|---|---|---|
| Does not access the array | Is lost after the crash | Continues |
| Has uncommitted writes to its tile | Is lost after the crash | Continues, with those writes |
| Also passes cells of the array to `write` | Is lost after the crash | Continues |
| Has a second thread that keeps writing the tile | Is lost after the crash | **Ends the job without any failure**: the cell "is accessed during a checkpoint" |

The last program is correct, so the change is worse than the bug and was dropped.

## What a fix needs

From reading:

- The windows must be closed while the other threads are suspended. But packing faults on the region and allocates, and `Checkpointer` suspends the
  threads below the layer of tiles. Instead, a fault could open its chunk as usual and cancel the checkpoint. A restored process must then drop
  its windows' memory before any thread faults.
- `tdm_gather_cells` on another thread relies on written chunks staying open, and so does its system call with a buffer in a window.
- Packing refuses poison in the tile, which the program might have overwritten before its next synchronization.

A checkpoint only while no window is open would pass the finding, whose array is never accessed. It would help no program that computes on its tile.
