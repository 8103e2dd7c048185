# A thread in sigwait() killed the job at its start

Finding: `sigwait_thread_before_init`, by the tester of the contracts (a model).

- **Symptom.** The job ended with `SIGSYS` and no hint of the cause.
- **Cause.** The check for threads that block `SIGSYS` read `SigBlk`. That omits the awaited signals during `sigwait`, and is the
  temporary mask during `sigsuspend`, `ppoll`, `pselect` and `epoll_pwait`.
- **Fix.** The check adds the set of a thread's `sigwait`, so the rank runs and is reported as not protected. A thread in one of the
  other waits gets a signal whose handler removes `SIGSYS` from the mask that follows the wait.
- **Cost.** Such a wait returns `EINTR` once during `tdm_init_worker`.
- **Tests.** The finding's script and
  `CallLogTest.AThreadSurvivesTheEndOfAWaitWithATemporarySignalMask`.
