# A clock reading before a second thread's barrier ended the protection

Finding: `openmp_single_barrier_unprotects_rank`, by the tester of the clients (a model). It was a regression against b9f3803.

- **Symptom.** A rank timed its barrier inside `omp single`, became unprotected, and was lost at a crash.
- **Cause.** The reading required a commit checkpoint, which only the initial thread can take. So did threads that lacked a processor for 100 ms.
- **First attempt.** Such a reading required that checkpoint only at the initial thread's next commit. A rank that committed the reading
  then counted as protected, but its replay failed: `committed_thread_clock_loses_rank`. That exemption is deleted.
- **Fix.** The synchronizing thread signals the initial one, which takes the checkpoint in the handler and stays there until the commit has ended.
  Images and restores are therefore unchanged. The handler accepts only if it has interrupted a futex wait of the program, where no call is being recorded.
- **Cost.** Like any other, such a rank takes a commit checkpoint at each commit after other threads have run.
  150 steps with a release and a barrier in `omp single` took 37 s instead of 6 s, in one run each at a load of 130 on 32 cores.
  If the committing thread also prints, `writer_thread_forces_full_checkpoints` now applies: such a Python job made 49 of 90 steps in 70 s, and had taken 16 s unprotected.
  One whose thread read a clock before each lock made 75 steps in 170 s, and had taken 4 s unprotected. The initial thread's commit checkpoints were as slow on that busy machine.
- **Open.** An initial thread that does not block ends the protection: `thread_barrier_after_sleep_unprotects_rank`. It could be inside an allocator or
  a recorded call, and its records would race with the other thread's grants.
- **Test.** The two findings' scripts, and `second_thread_commits_after_events`.
