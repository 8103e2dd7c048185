# A restart lost or misplaced signals and timers

Found by a tester (a model). Each finding's script is its test.

| Finding | Symptom and cause | Fix |
|---|---|---|
| `handled_sigtrap_is_no_event` | The effect of a handler of `SIGTRAP` or `SIGSEGV` was lost. These signals were taken to come from an instruction, which a replay repeats | They are events unless `si_code` shows a fault |
| `signal_during_replay` | A handler ran inside a committed interval, which then diverged | Up to 1,024 signals are stored, and sent again after the replay |
| `queued_signals_merge_at_restart` | A checkpoint saved only the mask of pending signals | Each thread takes its signals with their values, and queues them again after the save and after a restore |
| `alarm_late_after_restart` | A restored timer continued with its remaining time at the checkpoint | After the replay, real-time timers lose the time since the checkpoint |

The tester of the fixes of the core (a model) found four faults in these fixes.

| Finding | Symptom and cause | Fix |
|---|---|---|
| `deferred_signal_reaches_wrong_thread` | A second thread's `raise` returned before its handler, which then ran on the initial thread | The process's own signals are not deferred, and others return to their thread |
| `signal_during_replay_of_outputs` | The deferral ended at the last commit, so a handler could change a later logged output | It lasts to the end of the log, except for timers |
| `deferred_signal_is_never_sent` | Only a trapped call noticed the end of the log | Each commit does too |
| `checkpoint_loses_timer_overruns` | Taking a timer's signal in a checkpoint ended its count of overruns | Signals that a POSIX timer uses stay queued. A restore sends one of each, without overruns |

**Cost.** A rank that had waited for another process's signal and then made an output, without a commit, waits for ever in its replay, even if the signal is sent again.

**Open.** `output_after_handled_signal`; its `FINDING.md` has the rejected fixes. `signal_before_restore_loses_rank`: starting the new process
with blocked signals was not built, because a wrapper script and its other programs would inherit that mask.
