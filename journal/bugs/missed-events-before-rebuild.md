# Replication by replay missed two events

Findings: `signal_to_idle_thread_during_checkpoint` and `thread_woken_before_commit`, by the tester of recovery (a model).

- **Symptom.** A rebuild dropped acknowledged writes silently, or failed.
- **Cause.** The events were cleared after the threads had resumed from a checkpoint, so a handler's event was erased. A thread counted as idle
  while its processor time stood still, which includes one that is woken and has no processor yet.
- **Fix.** The events are cleared while the threads are suspended. Each check also reads the thread's state from `/proc`.
- **Cost.** Three more system calls per idle thread and check.
- **Failed attempt.** `/proc/PID/task/TID/syscall` can still show the wait of a thread whose wake-up is queued for another processor.
- **Test.** `CallLogTest.AWokenThreadIsAnEventBeforeItRuns` and `CallLogTest.ASignalDuringACheckpointIsAnEvent`.
