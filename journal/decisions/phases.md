# Commits outside phases, and resumes that do not fit

## The problem

The users' step updates a strip, takes two locks and waits at a barrier. The Fortran and Python manuals
said that code before `finish_step` needs no phase, so that step could be written without any. With one
rank killed around 20 of its commits, 3,000 steps on 8 ranks counted 24,020 and 48,020 in place of 24,000
and 48,000, with exit status 0. No run without a failure showed anything.

## Options

Only the last was built. The others fail on steps that are easy to write.

| Option | Weakness |
|---|---|
| Each binding counts releases per phase | Three copies, and none for C. The second release of a `MultiLock` is correct, and so is a critical section that only reads |
| The library refuses a commit with diffs but an unchanged position | It accepts an update outside any phase that precedes a locked phase, which is the obvious repair of the step above. It also depends on the data: adding 0 leaves no diff |
| As before, and each `begin_phase` compares the dirty pages | Pages that two phases write are encoded and sent twice |
| A write fault sets a flag, which the phase functions and each commit test | Chosen. The end of a phase must protect the written pages again |

`PositionTracker` holds the logic, and the bindings only call it. Its test runs all 50,468 steps of up to
seven symbols (write, locked write, locked read, barrier, begin and end of a phase) on a model, with a
restart after each commit. The tracker accepts exactly the 1,092 that give the right result every time.

## What cannot be checked

`if (begin_phase(0))` does not tell the library where its block ends. A critical section inside the block
is correct, one after it is not, and both make the same calls. Hence `end_phase`. It is optional, because
correct programs of release 0.1.0 lack it.

One rank of three was killed in step 2 of 5, at `K`. In the notation of tests/bindings/phases_test.cpp,
`(...]` is a phase without `end_phase`, `w` a write, `l` a locked write and `b` a barrier.

| Step | Right count | With the checks of commits alone | Now |
|---|---|---|---|
| `(w]lK`, `(w]bK`, and `b` after the last `advance_step` | | The restarted rank's commit is refused | The same |
| `(w]w(l]K` | 45 | 46, status 0 | `begin_phase` refuses to skip a phase after writes |
| `(lKw]` | 30 | 29, status 0 | Finalization fails |
| `w(l]K`, assigning in C | 30 | 31, status 0 | Finalization fails |

The last two have no exact test: `(lw]` makes the calls of a correct `(l]w` whose write is conditional,
also after the restart. `ReplayChecker` therefore compares the resumed step with all others, in one byte
per phase in the position's page. Stopping at the first difference from the earlier steps would end correct
programs, such as one that stops writing once it has converged, so the comparison waits for the
finalization and needs earlier and later steps. A correct program still fails if exactly one inner step
omits those writes, it restarts exactly there, and it lacks `end_phase`. So does one that assigns to its
position and restarts in the only step that writes to the same address again after the commit. A stored barrier count would add
nothing, because a repeated barrier is already refused.

The comparison was later deleted. It failed correct programs with nested loops, with threads and with a
conditional write, and still missed mistakes. [Automatic restart](automatic-restart.md) replaces it.

Writes before `tdm_finalize_worker` looked harmless at first, and two of the project's own scenarios made
them. But a rank can restart after that commit, and would then normalize its result twice or free a block
twice, so they are refused too.

A condition wait commits. It used to mark its phase as complete, so that a restarted rank skipped the
wait and the work after it. A wait with nothing to commit now leaves the phase incomplete. Refusing all
other waits would have broken a correct program, in which the wait follows a phase without `end_phase`.

## Cost

Two workers on two local nodes ran plain phases that each add 1 to an array, a locked phase and a barrier.
These are the median steps of three alternating runs, in ms, on 32 cores with a load average of 50. The
second column also has the other changes up to commit b709a07.

| Array per rank | Plain phases | Release 0.1.0 | With the check |
|---|---|---|---|
| 4 KiB | 1 | 0.38, 0.43, 0.44 | 0.40, 0.51, 0.43 |
| 32 MB | 1 | 15.4, 15.4, 15.5 | 15.8, 16.2, 15.7 |
| 32 MB | 3 | 20.5, 36.0, 39.5 | 21.5, 43.4, 44.9 |

The last row is the worst case: each phase faults again on the pages of the previous one, and computes
almost nothing. Such phases can be merged into one.

## Resumes

`--resume` ran any program on the snapshot's memory. The library cannot see whether a program finds its
step there: a call of `tdm_get_barrier_count` may only feed a log line. So the program declares it, with
`TDM_RESTARTABLE` or `TDM_RESUMABLE`.

An array's type is in the region table, because the creation of a region is the only operation that orders
two workers' mappings. Strict equality would refuse correct programs, such as a flat C++ span over a
Fortran array, or several views in one worker. Hence the exceptions in docs/reference/api.md. The manifest's key is
optional, and readers ignore unknown keys, so the format stays at version 1. A region from a snapshot of
release 0.1.0 stays without a type.
