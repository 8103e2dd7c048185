# A short pause continues a subprocess that the program has stopped

Finding: `short_pause_continues_stopped_subprocess`, by the reviewer of the last fixes (a model). It is open.

- **Symptom.** In a job on several hosts, a subprocess that has got `SIGSTOP` from the program continues when its node's lease returns.
- **Cause.** The node stops traced subprocesses too, and a stopped tracee has the state `t`, like any traced system call. So the node takes it for one that it has stopped itself.
- **Fix.** None was tried. Skipping that state would let an evicted rank's child write files again, which is worse.
