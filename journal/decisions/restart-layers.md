# The layers of the restart code

`src/restart/calls` had 149 files in one directory, and 62 of its 77 units formed one include cycle. `call_log.h` declared 49 functions
that 21 files defined, and `call_log.cpp` listed the steps of a checkpoint and of a restore by hand, in two unrelated orders.

## Finding the cycle

The include graph overstated the problem: `log_state.h` included `call_log.h`, so nearly every file depended on the top. The
undefined symbols of the object files (`nm`) showed the real calls to higher layers, which had few causes:

| Cause | Remedy |
|---|---|
| `expect_record`, the write run and the sync of the last write were in the dispatchers | They moved down, the last two as the classes `WriteRun` and `LastWrite` |
| `hints.cpp` also executed `mmap` | That part moved up, to `hint_calls.cpp` |
| Clocks and translated calls used each other | `translate_clock_id` moved to the clocks |
| The descriptors asked the scratch directory for its path, and the log for its renames | The path has its own header, and the dispatcher passes the renames |
| Each `RecordingScope` sends logged and deferred signals | `RecordingHooks`. This is the only inversion through pointers |

## Options

| Option | Verdict |
|---|---|
| One target with directories | Rejected: nothing would check them |
| One target for each layer | Chosen. A build without images compiles only the reader and the stubs |
| The worker includes each file's header | Rejected: many use x86-64's registers. Each layer has a portable `interface.h` |
| Resources that register themselves | Rejected: the order would depend on the linker. One array lists them |

A checkpoint saves the resources in the reverse order of a restore. That differs from the former order only in saving the clocks and the
scratch directory after the descriptors.

## Not done

- Only the resources that a checkpoint saves are classes. The state of threads, signals and unlogged inputs is still in `constinit`
  variables of their files, and a commit still lists its steps by hand.
- Files within `descriptors` and within `files` still call each other in cycles.
- A rank's protection is still stored in several classes.
