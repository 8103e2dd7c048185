# One SIGTERM to a worker ended the job

Findings: `k15_sigterm_flag_in_commit_checkpoint`, `k23_late_node_sigterm` and `sigterm_flag_with_sleeping_thread`, by the testers of the known
bugs and of the restart fixes (models).

- **Symptom.** "failed 9 times without completing a release or a barrier", or "exited with status 1".
- **Cause.** The effects of the handler outlived its process: a commit checkpoint saved its flag, and its exit status counted as the program's error.
- **Fix.** A handled `SIGTERM` from outside belongs to the process, not to the rank. Any exit after it without finalizing is a kill. Instead of a
  commit checkpoint with its effect, the rank restarts, and gets the signal again after that commit.
- **Messages.** The fixer (a model) found that a handler's message made the replay diverge, also in a shutdown (`sigterm_handler_prints_and_exits`).
  Until the next checkpoint, the log has the bytes of each `write` of up to 64 KiB to a standard stream, and a replay prints those that the program omits.
- **Regression.** A write that continued a run did not tell the worker that an output had followed the signal, so the restart diverged
  (`sigterm_restart_after_write_run`, by the tester of the fixes of the core, a model). After `SIGTERM`, no write continues a run.
- **Failed attempt.** Without that second delivery, ranks that agree to stop after `SIGTERM` never stopped. They need a commit with the flag, so
  the node delays one signal at most three times.
- **Cost.** Such ranks restart three times before they stop, if each of their commits has a checkpoint. Each restart replays the outputs since the
  last commit, and loses the rank if those are not deterministic.
- **Tests.** The findings' scripts, `sigterm_flag_before_event` and `raised_sigterm_is_no_failure`.
- **Open.** `sigterm_effect_outlives_worker`. Omitting a handler's write to a file would leave its bytes there without an error, so that replay still fails.
  So does one whose handler has printed inside another logged call.
- **A bug of the replayed messages, open** (`sigterm_flush_repeats_output`, by a tester of the fixes, a model). The flush of an exit after the
  signal counts as a message, so the successor prints those bytes again. The fix stays, because the same shutdown lost the job without it.
- **A gap of the replayed messages, open** (`sigterm_traceback_loses_rank`, by the same tester). A read between the signal and the message, as in a
  Python traceback, is not repeated, so the rank is lost. No fix was tried.
