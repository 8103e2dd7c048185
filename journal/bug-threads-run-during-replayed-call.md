# A replay reordered other threads against commits and grants

Findings: `thread_writes_during_last_replayed_commit`, `thread_writes_during_page_merge_then_kill`,
`threads_compute_during_split_barrier_then_kill`, `k21_openmp_sum`, `elapsed_time_with_python_threads`, `thread_pool_results_freed_in_replay` and
`late_import_with_python_threads`, by the testers of paging, known issues and clients (models).

- **Symptom.** A thread's store was lost or applied early, with status 0, or a replay diverged.
- **Cause.** The log orders pages only against the synchronizing thread. A store during a grant was logged as another rank's, and one during
  the last replayed commit went into a view that was then destroyed. The order of threads also changes sums, addresses and clock readings.
- **Fix.** Before each commit and grant, a rank waits up to 100 ms for its other threads to block without a timeout. Otherwise the commit takes a
  commit checkpoint. A replay waits for the same state. If the image has at most 32 MiB, any thread that has run causes that checkpoint.
  Faults of other threads wait from a commit checkpoint to its commit, and during a replayed commit, whose pages are write-protected first.
- **Restartable ranks.** A reader thread that runs through a step's locks made each release wait for a checkpoint, and a step of
  `faults_replay.cached_pages` took 7 s on a busy machine. Such a rank can start in `main`, so it gives up its protection after three such releases in a row.
- **Open.** A larger rank still trusts the order of threads that it has joined. A difference loses the rank, with a divergence error.
- **Cost.** See `docs/restart.md`.
- **Test.** `restart_jobs.event`, and the findings' scripts.
- **Rejected.** A commit checkpoint after every thread, at any size: a throwaway patch took 4 to 7 s per step with 500 MB.
