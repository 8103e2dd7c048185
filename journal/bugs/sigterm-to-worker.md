# One SIGTERM to a worker ended the job

Findings: `k15_sigterm_flag_in_commit_checkpoint`, `k23_late_node_sigterm` and `sigterm_flag_with_sleeping_thread`, by the testers of the known
bugs and of the restart fixes (models).

- **Symptom.** "failed 9 times without completing a release or a barrier", or "exited with status 1".
- **Cause.** The effects of the handler outlived its process: a commit checkpoint saved its flag, and its exit status counted as the program's error.
- **Fix.** A handled `SIGTERM` from outside belongs to the process, not to the rank. Any exit after it without finalizing is a kill. Instead of a
  commit checkpoint with its effect, the rank restarts, and gets the signal again after that commit.
- **Messages.** The fixer (a model) found that a handler's message made the replay diverge, also in a shutdown (`sigterm_handler_prints_and_exits`).
  The log got the bytes of each `write` to a standard stream, and a replay printed those that the program omitted.
- **Regression.** A write that continued a run did not tell the worker that an output had followed the signal, so the restart diverged
  (`sigterm_restart_after_write_run`, by the tester of the fixes of the core, a model). After `SIGTERM`, no write continues a run.
- **Failed attempt.** Without that second delivery, ranks that agree to stop after `SIGTERM` never stopped. They need a commit with the flag, so
  the node delays one signal at most three times.
- **Cost.** Such ranks restart three times before they stop, if each of their commits has a checkpoint. Each restart replays the outputs since the
  last commit, and loses the rank if those are not deterministic.
- **Tests.** The findings' scripts, `sigterm_flag_before_event` and `raised_sigterm_is_no_failure`.
- **Two faults of the replayed messages**, by a tester of the fixes (a model). The flush of an exit counted as a message, so the successor printed
  those bytes again (`sigterm_flush_repeats_output`). A read before the message, as in a Python traceback, lost the rank (`sigterm_traceback_loses_rank`).
- **One rule replaces the messages.** Every record after the signal is marked as optional, and a replay skips those that the program does not repeat.
  Skipped writes to streams are printed, and the successor's lines that repeat them are dropped. Whole lines are compared, because a common prefix of
  bytes would cut "step" after "stopping". Skipped extensions of open files are truncated under the append lock: keeping them would leave a trailer, as that of
  gzip, inside the file. A last record tells later successors that this has happened. Tests: those two and `sigterm_exit_calls_are_skipped`.
- **Its limits, from reading.** Until the next checkpoint the log has the bytes of each write of up to 1 MiB. An unfinished line that the exit continues with
  other text appears again. A line of the exit that equals the successor's next one appears once. A rank that extends the same file without `O_APPEND`,
  between the check of the size and the truncation, would lose those bytes; writes with `pwrite` are never undone for that reason.
- **A handler inside a logged call** could not be recorded, so its message left the rank unprotected just before its exit (`sigterm_inside_logged_call`, by the
  fixer, a model). It now runs after the call, or as recorded code inside a read or a lock, which may wait without limit. A write that blocks still runs it unrecorded.
- **A handler inside a barrier or an acquire** ran as library code, so the log lacked its calls. The flush of its exit was appended again, with exit status 0
  (`sigterm_in_barrier_repeats_append`, by the fixer, a model). It now runs as application code. One that renames or overwrites a file there now loses the rank, as elsewhere.
  Handlers of other signals: [their own entry](handler-calls-are-unlogged.md).
- **Undone.** Replays also skipped the writing of a new file, which a successor could then read, with status 0 (`sigterm_exit_leaves_new_file`, by a
  tester of these fixes, a model). That is worse than the lost job, so such an exit loses the rank again.
- **Open.** `sigterm_effect_outlives_worker`. The log lacks the old bytes of an overwritten file, and other ranks may have seen a rename or taken a lock.
  A flag that survives four commit checkpoints cannot be told from one on which the ranks are about to agree.
