# SIGTERM to a protected rank is a kill

## Problem

A machine that shuts down sends `SIGTERM`. The program's handler then flushed, renamed or created files and exited, and the successor continued from before the
signal. So the replay had to undo the handler. That undo could print skipped lines and truncate one kind of write, and failed the replay for anything else.
Eight open findings lost a job with one signal, and each fix had added a case.

## Options

| Option | Result |
|---|---|
| Extend the undo | Rejected. A rename, or a write that another rank has read, has no inverse |
| Run the handler, and end the protection | Simple, but each shutdown loses the job of a program whose handler prints |
| Never run the handler | `scancel` and Ctrl-C would no longer let a program close its files |
| Run it only if no replay continues the process | Chosen |

The handler's wrapper waits for the node's `StopScope` in the node's memory file, and sends `SIGKILL` unless the job stops. A handler that does run ends the log and
prevents further checkpoints, so a wrong decision can lose a rank, but never gives a wrong result. That removed `termination_outputs`, `skipped_lines`, the
restart that delayed a signal past a commit checkpoint, and the 10 s without checkpoints.

A node could not tell `scancel` from the shutdown of its own machine: both are one `SIGTERM`. It now sends a `StopNotice` to up to 16 members, evenly spaced, and takes the job to be
stopping if all of them have their signal within 1 s. Only the nearest members would be wrong for a host with several nodes, and all members would cost a million datagrams at 1,000 nodes.
A machine's shutdown takes 1 s longer for a program with a handler.

## Details that a first design missed

- A checkpoint between the signal's delivery and the wrapper's first instruction would make every successor kill itself. The action's mask therefore has `kSuspendSignal`.
  `sigwait` has no such mask, so a successor that finds a dequeued signal of its predecessor waits again.
- Without the call filter, a thread may enter `sigwait` before `tdm_init_worker`. The library's constructor redirects that function. The row `sigterm_by_sigwait_phases` ended with status 0 and
  a missing line without that.
- A `read` of a `signalfd` may have begun just as early, and has no function of its own. `tdm_finalize_worker` gives the signal its default action and unblocks it instead.
  The kernel then ends the process before any thread can dequeue the signal.
- An unprotected rank that handles its own child's signal and finishes cannot be told from one that has cut its output short. It counts as killed.

## A signal that does reach the program

The first rule assumed that a handler which runs can only lose a rank. An independent test showed otherwise. The usual handler sets a flag, the ranks agree to stop, and all
finalize: the job ended after 1 or 3 of 6 steps with status 0. That needed a signal before `tdm_init_worker`, whose first checkpoint even kept the flag, or to an unprotected rank.

Each receipt is now counted, from the library's constructor on. Under `--restart auto`, a nonzero count kills the worker in `tdm_init_worker`, and later marks its result before
the next commit. The finalization is a commit, and an exit after it already counted as a kill, so no path leads to status 0.

| Option | Result |
|---|---|
| Send the mark from the handler's wrapper | Rejected. That wrapper exists only with the call filter, and may interrupt the library's heap |
| Mark whatever the node's `StopScope` | Rejected. A node that stops refuses the finalization anyway, and the last snapshot of a cancelled job must stay verified |
| Let the node refuse a worker that initializes after the node's signal | It misses a signal to the worker alone. The worker reads the `StopScope` instead |
| Count what the program reads from a `signalfd` | Not built: a `read` may precede the call filter. The signal is fatal from `tdm_init_worker` on, so such a program cannot close its files when the job stops |

## Three more ways to the program

A second independent test got status 0 with each of these.

| Way | Now |
|---|---|
| The program blocks the signal after its `signalfd` exists, or creates that with `syscall` | The descriptor's mask loses `SIGTERM`, so no read can return it. Under `--restart auto` that begins when the library loads |
| `sigset` or `ssignal` before `tdm_init_worker` | They are redirected too |
| A finalized worker handles the signal, and leaves by `execve` or a raw `exit_group` | The handler's wrapper sends the exit notice at once |

Code that runs before the library loads stays a precondition. The node could start each worker with the signal blocked, but wrappers such as
`timeout` and all their children would inherit that mask. The kernel keeps no count of handled signals that the library could read later.
