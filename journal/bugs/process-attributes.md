# A restart reset attributes of the process

**Finding.** `small_process_state_after_restart` and `limit_raised_after_last_commit`, by the tester of the clients, a model.
Its script was lost, so the test was written from the name.

**Symptom.** A restarted rank had its node's priorities and hard limits, and lacked a limit that it had set between its last
commit and an output.

**Cause.** The image omitted these attributes. The replay took the result of `setrlimit` and `sched_setscheduler` from the
log without executing them.

**Fix.** The image has the hard limits, `oom_score_adj`, the subreaper and huge page flags, and each thread's nice value,
scheduling policy, I/O priority, timer slack and GS base. A replay executes those calls.

**Cost.** Six system calls per thread and checkpoint.

Further attributes are in [a later entry](process-group-and-filters.md).

**Test.** `small_process_state_after_restart`.
