# A function-local static stalled an OpenMP job

The tester of OpenMP regions and automatic restart, a model, found it.

**Symptom.** A job of 0.3 s took 5 s and lost its ordering, or took 60 s in an audit.

**Cause.** The thread that initialized the static held its guard, and needed a turn for a mutex. Thread 0 waited for the guard.

**Fix.** Between `__cxa_guard_acquire` and its release, and inside `pthread_once`, a thread takes no turn and counts no operation. Which thread gets there first then changes no other order.
A program that links the C++ runtime statically has no such wrapper.

**Test.** `local_static_stalls_openmp_job`.
