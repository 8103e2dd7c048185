# A short pause continues a subprocess that the program has stopped

Finding: `short_pause_continues_stopped_subprocess`, by the reviewer of the last fixes (a model).

- **Symptom.** In a job on several hosts, a subprocess that has got `SIGSTOP` from the program continues when its node's lease returns.
- **Cause.** The node stops traced subprocesses too, and a stopped tracee has the state `t`, like any traced system call. So the node takes it for one that it has stopped itself.
- **Fix.** The node sends no signal to a process in that state if it stops the process's tracer too. A tracee needs its tracer for each system call, so it is
  fenced all the same. The node still kills it after an eviction, before the tracer, and looks at it again in each tick.
- **Cost.** A scan of `/proc` in each tick without a lease, while there is such a process.
- **Tests.** The finding's script. `evicted_rank_child_writes_files` and `k07_evicted_rank_writes_files` show that the fence holds.
