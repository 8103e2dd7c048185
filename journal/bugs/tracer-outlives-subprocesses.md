# The tracer outlived the subprocesses, and counted as another process

Findings: `tracer_unprotects_rank_with_tqdm` and `tracer_child_blocks_cleanup`, by the tester of the clients (a model). Both are regressions of the trace on a rank's first host.

- **Symptoms.** On several hosts, a rank with `tqdm` and one earlier subprocess was unprotected for good. A program that terminates and awaits its children hung. A wait without a child stopped the log.
- **Cause.** The tracer is a child that shares the rank's memory, and it exited only with the rank. The scans of `/proc/PID/maps` took it for another user of the rank's semaphores.
- **Fix.** After each wait for a child, and in each checkpoint, the rank asks the tracer to exit, and reaps it. The tracer does so if it has no tracee. The rank does not ask while a
  new process has yet to attach itself, so no subprocess of another thread escapes the trace. The scans skip the tracer.
  Under `--restart phases`, which has no call filter, the rank asks after each `waitpid`.
- **Rejected.** `has_child_process` as that guard: it counts a thread inside `fork`, but none inside `vfork` or `posix_spawn`. A tracer that is no child: the node's fence would not find it,
  and a container without an init process would keep its zombie.
- **Cost.** Each subprocess that follows a time without any starts a new tracer: a call of `system("true")` took 22.6 to 24.9 ms, against 23.4 to 24.5 ms before, in three alternating runs.
- **Remaining.** While a subprocess exists, and before `tdm_init_worker`, the tracer is among the rank's children in `/proc`.
- **Tests.** The two scripts, `tracer_child_blocks_cleanup_under_phases`, and `concurrent_subprocesses_stay_traced`.

The tester of files (a model) found two more forms.

- `tracer_child_blocks_setup_cleanup`: a setup that awaited all its children waited forever for both tracers. A `waitpid` that names a tracer now ends it in any setup.
  Another `waitpid` must not end the command's tracer, because the caller may be a driver whose later child becomes the rank.
- `killed_tracer_makes_loss_unverified`: `SIGKILL` for all children killed the tracer. A wrapper of `kill` drops that signal. It then answers signal 0 with `ESRCH`,
  because psutil polls so for a process that `waitpid` does not report. A signal from another process still kills the tracer.
  **That wrapper is removed again, and the finding is open.** The tester of the last fixes (a model) showed two hangs without a fault: after `SIGSTOP` and `SIGKILL` the tracer stayed stopped (`suspended_tracer_blocks_wait`),
  and a spared tracer with a live grandchild never ended (`spared_tracer_blocks_wait_for_children`). Those are worse than an unverified result after a host's loss.
