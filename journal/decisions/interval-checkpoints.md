# A checkpoint between two commits

**Problem.** An event, such as a second thread's clock reading, made only the next commit take a checkpoint. An output before that commit
was replayed from the earlier checkpoint, with another value, and the rank was lost although it counted as protected. Seven findings had
that cause. A crash between `pclose` and the next commit ran the subprocess again for the same reason.

## Options

| Option | Verdict |
|---|---|
| Commit before the output, with a commit checkpoint | The least code, but it publishes a critical section's writes before its release. That breaks I1, P4 and H3, and is impossible in a split barrier |
| Report the rank as unprotected from the output to its commit | Loses ranks that survive today, because most outputs do not depend on the event |
| End the protection, and take a first checkpoint | No change of the protocol, but each such output has an unprotected window |
| A regular checkpoint | It copies the whole view, and has no place for uncommitted writes |
| Keep the staged diffs across a failure | Changes recovery, and the successor's view would have to merge them |
| **A commit checkpoint with the open interval in its image** | Chosen |

Only the last was built.

## How it works

- The image has the masked records of the dirty pages against their twins, and the locks that the rank has acquired since its last commit.
  It has no view, and travels like a commit checkpoint.
- An `OutputRequest` selects it in place of a commit. That request reserves the locks first, and the node sends the rank's unsent pages, which
  no replay could rebuild any more.
- A successor repeats no commit. It claims the locks, and stores the records through ordinary write faults. The failure has discarded the staged
  diffs, so other ranks still see the interval entirely or not at all. A masked record has only the changed bytes, so I4 holds.
- The interval's commit takes a commit checkpoint, so no replay needs the missing view.
- If the checkpoint is impossible, the previous one stays selected, and the output is logged as before.

## The time budget

A thread that never blocks makes every output follow an event. A file of a million writes would take a million checkpoints, so a token bucket
limits them to 5 s, plus a tenth of the rank's time. It also pays for the inspection of the threads before each output.

## Costs

Two local nodes on four cores, with the old and the new build alternately, three runs each:

| Program | Before | After |
|---|---|---|
| A step with a second thread and one printed line | 5.2, 5.3, 5.2 ms | 8.0, 7.6, 7.5 ms |
| A step with one printed line | 228, 186, 128 µs | 199, 188, 150 µs |
| A write of 4 KiB to a file | 49, 42, 54 µs | 50, 49, 62 µs |

Each output makes five more system calls for the budget. `OutputRequest` has a new field, and the call log a new record.

## What is left

`tiled_rank_output_after_event_loses_rank` stands for the cases without this checkpoint. Closing the windows of tiled arrays inside an interval
would run their checks while other threads compute, and [an attempt](../bugs/tiled-rank-output-after-event.md) failed on such a thread.
More than 256 MiB of dirty pages would need the records in the checkpoint's file instead
of its image, and would cost about as much as the commit. A signal handler may have interrupted `malloc`, which a restored process needs.

## Verification

A third of the simulator's processes with commit checkpoints take one in every second interval. A replay fails there if it passes a commit, or
must return pages. `output_inside_interval_loses_rank` checks the restored writes, the lock and I1 on the real system.
