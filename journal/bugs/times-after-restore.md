# Processor times and absolute timers did not continue

**Findings.** `getrusage_after_restart` and `absolute_timer_after_move_to_other_host`, by the testers of outside use and of
contracts, both models.

**Symptom.** `getrusage` and `times` fell after a restart. On a host with another uptime, a timer with `TIMER_ABSTIME` expired a
day late.

**Cause.** The offsets that make the program's clocks continue applied only to `clock_gettime`, sleeps and futex waits.

**Fix.** The user and system times of the process, its children and its initial thread have offsets too, and `times` returns
the program's monotonic clock. `timer_settime` and `timerfd_settime` convert an absolute deadline to the kernel's clock.

**Cost.** One more system call per `getrusage`, and after a restore a read of `/proc` per absolute timer.

**Tests.** The findings' scripts.
