# A second thread's processor time decreased after a restart

The tester of the core, a model, found it.

**Symptom.** `CLOCK_THREAD_CPUTIME_ID` read 0.343 s before a crash, and 0.009 s after it, with status 0.

**Cause.** All threads shared the initial thread's offset, and a recreated thread's kernel clock starts at 0.

**Fix.** Each suspended thread saves its processor times, and a restore keeps them beside its identifier. Its own clock, the clock of `pthread_getcpuclockid` and `RUSAGE_THREAD` add them.
A thread's own reading is an event, so the checkpoint follows it. A replayed reading of another thread's clock by the initial thread can still exceed the next one.

**Test.** `thread_processor_time_decreases`.
