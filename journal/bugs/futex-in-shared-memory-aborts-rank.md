# A Pthreads mutex or condition in shared memory aborted the rank

The testers of races in shared memory and of the core, both models, found it independently.

**Symptom.** Without a fault, glibc printed "The futex facility returned an unexpected error code", and the job ended with 134.

**Cause.** A commit checkpoint interrupted a thread's wait and protected the whole view. The restarted `FUTEX_WAIT` failed with `EFAULT`.

**Fix.** The call filter traps each `futex` on a shared address. After `EFAULT`, the handler reads the word, which faults its page in, and repeats the call.
That includes wake-ups of process-shared objects, whose `EFAULT` glibc ignores.

`--restart phases` has no filter, and glibc's internal calls cannot be redirected. It takes no checkpoints, but an invalidation or an eviction just before the wait still aborts the rank there.

**Tests.** `condition_in_region_aborts_rank` and `mutex_in_shared_memory_aborts_rank`.
