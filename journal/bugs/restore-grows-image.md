# Each restart enlarged the rank's checkpoint

Found by one CI run, in which `ten_restarts_leave_nothing_behind` saw 169 units of 64 KiB grow to 171. The test's rounding
usually hid the growth.

## Causes

The pages that each restart added, and then the live blocks of the library's heap, showed three causes.

- **The old engine and link, 3.3 KB per restart without a bound.** A restored process freed only their large buffers,
  because their destructors would close descriptors with new owners, and wait for threads that no longer exist. Their
  containers grow with the rank's blocks, so a large rank lost more.
- **The threads' stop tokens, 320 bytes per restart.** Each was on the stack of its abandoned thread.
- **The table of revalidated inodes, up to 128 KiB.** Its keys contained the number of restarts, so each process wrote to
  other pages of it, about three. This was new after 98936ca6, and tripled the growth of the first ten restarts.

## Fix

The restored process runs the ordinary destructors, while `is_destroying_restored_objects` keeps them from touching
descriptors, mappings and threads. That replaces the list of buffers, and covers every container of the engine. Each
process clears the table of inodes.

| Growth of the checkpoint in bytes | Restarts 1 to 10 | Restarts 10 to 100 |
|---|---|---|
| 98936ca6 | 77,848 | 307,248 |
| b8a0036e | 219,888 | 323,608 |
| With the fix | 4,072 | 0 |

With `--snapshot-directory`, each restore still leaves the previous `UndoJournal` and its paths, 2.3 KB, because a suspended
thread of the program may be using them.

Test: `checkpoint_size_is_independent_of_the_restart_count` in `tests/restart/jobs/scenario_test.py`.
