# A clock reading before a second thread's barrier ended the protection

Finding: `openmp_single_barrier_unprotects_rank`, by the tester of the clients (a model). It was a regression against b9f3803.

- **Symptom.** A rank timed its barrier inside `omp single`, became unprotected, and was lost at a crash.
- **Cause.** The reading required a commit checkpoint, which only the initial thread can take. So did threads that lacked a processor for 100 ms.
- **Fix.** Such a reading requires that checkpoint only at the initial thread's next commit. No output changes a clock, so a replay
  that reads it again and has equal commits and outputs is a valid execution. Another thread waits 2 s for the others to block, until that has timed out once.
  The first 32 synchronizations after other threads have run also wait up to 100 ms for them, until that has timed out once: a thread that spun
  through a commit checkpoint made the next commit need one, on whichever thread.
- **Cost.** Those waits. A rank that commits such a reading on a second thread counts as protected, and its replay fails: `committed_thread_clock_loses_rank`.
- **Open.** Threads that spin beyond those waits, and other events, still end the protection: `thread_barrier_after_sleep_unprotects_rank`. Checkpoints on other threads were not attempted.
- **Test.** The finding's script.
