# A resumable program with a position repeats an update

Finding: `resumable_position_repeats_update`. The tester of the clients, a model, suspected it from reading.

**Symptoms.** A loop that advanced its position after the step's barrier counted 601 instead of 600 after a stop and a resume, with status 0.

**Cause.** Only restartable ranks checked that a position describes their commits.

**Attempt, undone.** A rank refused the next change of its position once a barrier inside its loop had committed writes outside any phase. On a model of 50,468 forms of step, that accepted exactly
those which resume from every barrier. The model took every write for an update. The tester of the late fixes, a model, then showed ordinary correct programs that it ended in their second step, even without snapshots:
a Jacobi iteration with two barriers, whose repeated writes are harmless, and a loop that ends its step before the step's writes. It also missed a C loop that assigns to its position after the barrier.

**Why it stays open.** `advance; update; barrier` is correct and `update; barrier; advance` is not, but inside the loop both make the same calls, and the first barrier of the second looks like one after an initialization.
Failing only at the resume would cost a correct program its snapshot. `TDM_RESTARTABLE` has the full checks, because its programs have agreed to them.

**Second attempt, on paper.** It used the values instead of the calls, and failed only at a resume.

| Rule | Correct program that it refuses |
|---|---|
| The first barrier after a resume must change no byte unless the position has changed | A Jacobi step that resumes at its beginning, and any setup that clears a shared array |
| The same, only if that barrier has the snapshot's position and return address | One that calls all barriers through one function, as every Python program does |
| The same, only if each step has one barrier and the position's last change follows the last one | A double-buffered step that also stores its own duration |

No exact rule exists. Let the finding's counter count the executions of a step, including repeated ones: the same executable is then correct, and 601 is its right result. The manual's rule, that repeating
the writes must be harmless, depends on what the program means by them.

**Third attempt, built and not kept.** It marked the result as unverified instead of failing. The mark needed a resumed rank whose first step had changed a page at its last barrier, and had then ended without
a write, and whose second step had one barrier and ended in the same way. Each program was stopped after step 3 and resumed, on two nodes:

| Program | Result | Marked with `--replication diffs` | With `auto` |
|---|---|---|---|
| The finding's loop | Wrong | Yes | Yes |
| The same with an assignment to the position | Wrong | No | No |
| Two buffers, of 64 B or 64 MB, with or without clearing the target first | Right | No | Yes |
| Two buffers, and the step's duration | Right | Yes | Yes |
| `advance; update; barrier`, after a setup that clears a word | Right | Yes | Yes |

Under `auto`, pages whose diffs are omitted count as changed, which probably explains the third row. Waiting for the end of the loop would clear the last row, but not the fourth, and would miss each loop that a barrier follows.
So the check would end correct jobs with 1, and still miss the usual loop of C. Continuing such a program from images would be right, but it has declared that it starts in `main`, perhaps with new arguments.

**Test.** The finding, which is expected to fail. `resumable_two_barrier_step_is_refused` has the correct loops that the attempt refused.
