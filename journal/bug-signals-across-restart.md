# A restart lost or misplaced signals and timers

Found by a tester (a model). Each finding's script is its test.

| Finding | Symptom and cause | Fix |
|---|---|---|
| `handled_sigtrap_is_no_event` | The effect of a handler of `SIGTRAP` or `SIGSEGV` was lost. These signals were taken to come from an instruction, which a replay repeats | They are events unless `si_code` shows a fault |
| `signal_during_replay` | A handler ran inside a committed interval, which then diverged | Up to 1,024 signals are stored, and sent again after the replay |
| `queued_signals_merge_at_restart` | A checkpoint saved only the mask of pending signals | Each thread takes its signals with their values, and queues them again after the save and after a restore |
| `alarm_late_after_restart` | A restored timer continued with its remaining time at the checkpoint | After the replay, real-time timers lose the time since the checkpoint |

**Open.** `output_after_handled_signal`; its `FINDING.md` has the rejected fixes.
