# A rank that restarts inside a split barrier waits for that barrier

Finding: `restart_in_split_barrier_keeps_flock`, by a tester of the core (a model).

- **Symptom.** A rank fails after `tdm_arrive_at_barrier`, while it holds a `flock` that another rank needs before its own arrival. The job hangs.
  With the token of an unfinished append instead, the rank could be lost.
- **Cause.** The node answered a successor's `InitializeRequest` only when the rank's last barrier had completed. That suits a rank that starts in
  `main`, but a replay ends at the arrival, and the code between the halves had yet to run.
- **Fix.** Such a successor is initialized at once, and gets the barrier's `Granted` like any worker. It needs no older view of the pages, because a
  race-free read between the halves has the same value before and after the completion. Three special cases went with the wait: the
  release of a contended append token, the repetition of an intent without its token, and the requests that mapped each region again.
- **Tests.** The finding and `FileLocks.SuccessorIn*`. The simulator's replayed workers take this path, with reads and writes of a second thread.
