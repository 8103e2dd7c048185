# `timer_getoverrun` returns 0 after a restart

- Class: wrong answer, with exit status 0. Promises: R1, R14.
- Trigger: a timer's signal with five overruns is pending at a checkpoint. The node crashes.
- Expected: `timer_getoverrun` returns 5. Actual: 0.
- Cause: `PendingSignals::send_signals` queues a copy of the signal, which does not belong to the new timer.
- Found by: reading, and shown by the auditor of the known issues (both models).
- Fix: none was attempted.
- Test: `restart_loses_timer_overruns`, in the state `open`.
