# The trace of subprocesses and wrappers is slow, and ended a job at its start

**Found by** the testers of host files and of the clients (models). `dd bs=512` was 20 times slower, and a wrapper's shell loop of 3 s exceeded `--start-timeout`.

**Cause.** The tracer stops a process before and after each system call.

**Fix of the timeout.** A worker that is overdue gets 16 times its tracer's processor time more, up to 64 timeouts. A wrapper that hangs costs the tracer nothing, so it still ends the job in time.
One that polls in a loop is ended later. Tests: `traced_wrapper_exceeds_start_timeout`, and `ReadsTheProcessorTimeOfATracer`.

**The slowdown is open:** `traced_subprocess_stops_at_each_call`. These runs alternated on four cores. `dd` made 200,000 calls, which took 0.04 s at f159f489.

| Attempt | `dd` | `system("mkdir -p out")` | Outcome |
|---|---|---|---|
| None | 4.7 to 5.4 s | 24 to 30 ms; 70 to 77 ms beside four busy loops | |
| The tracer polls with `sched_yield` before it sleeps | 2.9 s | 18 to 19 ms; 632 ms beside the loops | Dropped, because ranks keep the cores busy |
| It handles all events of one `SIGCHLD` at once | 2.5 to 2.7 s for half the calls, as without it | 26 to 29 ms | Dropped. The wake-ups dominate |
| `SECCOMP_RET_TRACE` only for calls with paths | | | Rejected by reading. The filter is permanent, and those calls fail with `ENOSYS` once the tracer has gone. It has to go for a debugger, a leak check and the probe of wrappers. A wrapper would also need `no_new_privs`, which breaks set-user-ID containers |
