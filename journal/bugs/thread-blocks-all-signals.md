# A thread that blocked all signals left its rank unprotected

Found by the tester of the clients (a model), with `import pandas` and pyarrow.

- **Symptom.** "thread N blocks SIGSYS", and no protection for the whole job.
- **Cause.** The call filter kills a process whose trapped thread blocks `SIGSYS`, and no system call changes another thread's mask.
- **Fix.** glibc lets no program block signal 33, which it needs for `setuid`. `tdm_init_worker` borrows it, and its handler removes the library's
  signals from the interrupted mask. This replaces the special cases of [the earlier fix](hidden-signal-mask.md) for waits with a mask.
- **The initial thread.** The restoration of its mask blocked `SIGSYS` again, which killed the job (`initial_thread_blocks_signals_before_init`, by the
  tester of the fixes of the core, a model). The signal is now unblocked before that mask is saved.
- **Cost.** Such a wait returns `EINTR` twice during `tdm_init_worker`.
- **Tests.** `thread_blocks_signals_before_init`, and `CallLogTest.AThreadSurvivesTheEndOfAWaitWithATemporarySignalMask`.
  They use C threads; pyarrow itself was not run again.
