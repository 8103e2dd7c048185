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

The same testers, and the fixers by reading (models), found these.

| Finding | Symptom and cause | Fix |
|---|---|---|
| `signal_before_restore_loses_rank`, `signal_before_restore_under_wrapper` | The new process had the default actions until its restore | The node starts it with blocked signals if the image says that no wrapper would inherit them. Under a wrapper, the restore blocks them first, and an earlier death by one counts as a kill |
| `output_after_handled_signal`, `output_after_wait_for_signal` | A replay lacked the signal that had ended a wait, so it printed other data or waited for ever | The log has the signal, the rest of the sleep and the wait's number since the last call. The replay sends it there |
| `queued_signal_shares_timer_number` | Any pending signal with a timer's number was restored as that timer's | Only those of a periodic timer that may have expired stay queued |

**Cost.** A signal that kills a wrapper is lost, and more than eight in a row end the job. A one-shot timer that expires again after a checkpoint, while its
signal is blocked, queues a second real-time signal instead of an overrun.

**Later.** `output_after_signal_outside_wait` needed [a checkpoint before the output](output-after-event.md). Periodic timers: [their own entry](periodic-timer-hides-queued-signals.md).
