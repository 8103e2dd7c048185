# Process state is an allow list

## Problem

A call that the log did not know only required a commit checkpoint, which assumed that the checkpoint has its effect. That was false for `setuid`, `unshare`, most of `prctl`, leases, seals and
protection keys: the rank counted as protected, and continued without that state. `madvise` was not trapped at all.

## Options

| Option | Result |
|---|---|
| Restore each attribute that a report names | The list has no end, and each gap is silent |
| Compare `/proc` at each checkpoint | It shows little of `prctl`, and costs milliseconds per commit checkpoint |
| List the harmless calls and arguments, and refuse the rest | Chosen. A new kernel call is refused until someone lists it |

An unlisted call prevents checkpoints only if it succeeds, because libraries probe the kernel with calls that fail. The comparison with `/proc` remains for the time before the filter, once.
`allow_list_test.cpp` fails if an entry is missing from `allowed_calls.c`, which makes each call and prints the restored state across a crash.

## Single cases

| State | Decision |
|---|---|
| Flags of `madvise` | Restored from `smaps`, which is read only after such advice. NumPy gives `MADV_HUGEPAGE` for each large array, so advice is no event: a replay repeats it |
| Overruns of timers | Refusing a checkpoint with overruns was the plan, but the checkpoint's own pause causes them for any fast timer. The library keeps each delivered `si_overrun`, and answers `timer_getoverrun` |
| `mprotect` with `PROT_WRITE` | Now trapped: a shared mapping that was writable only between two commits repeated its stores, with status 0. `malloc` grows its arenas with that call, so `/proc/self/maps` is read only for a range that has had such a mapping |
| System V IPC | First listed as ending the protection until the next commit. But its objects stay on the failed host, so it is unlisted |
| The program's seccomp filter | It is evaluated for the calls of a restore, with unknown arguments. Probing it could kill the process |
| A rebuild's unlogged input | Never reproduced. Unlisted calls that return a descriptor, such as `open_by_handle_at` and `pidfd_getfd`, were only events, and now end the log |
| The host's name | Kept like the process identifier, because `out.$(hostname)` was split into two files |
