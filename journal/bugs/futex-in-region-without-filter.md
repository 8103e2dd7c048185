# Without a call filter, a futex wait in a region aborts the rank

Finding: `futex_in_region_aborts_without_filter`, by the developer who fixed `condition_in_region_aborts_rank` (a
model). It is open.

- **Symptom.** Under `--restart phases`, a thread waits on a semaphore in a region, and another rank writes to its page.
  After a signal, glibc aborts with "The futex facility returned an unexpected error code".
- **Cause.** The restarted call fails with `EFAULT` on the protected page. `emulate_futex` repeats such a call, but only
  the call filter of automatic restart reaches it.
- **Fix.** None was built. Two were rejected by reading. The filter of `FINDING.md` would kill a thread that blocks `SIGSYS`, because that mode does not
  trap `sigprocmask`. Wrappers that poll would have to replace every wait of mutexes, conditions, semaphores, barriers and read-write locks.
- **Attempt.** A filter that fails each wait on a shared address with `EAGAIN` needs no signal, because glibc then reads the word again, which faults its page in. With it in the finding's program, the result
  was right. But the waiting thread used a whole core, and a `sem_timedwait` of 1 s had not returned after 5 s, because only the kernel compares the deadline. It was not kept.
