# A replay reordered other threads against commits and grants

Findings: `thread_writes_during_last_replayed_commit`, `thread_writes_during_page_merge_then_kill`,
`threads_compute_during_split_barrier_then_kill`, `k21_openmp_sum`, `elapsed_time_with_python_threads`, `thread_pool_results_freed_in_replay` and
`late_import_with_python_threads`, by the testers of paging, known issues and clients (models).

- **Symptom.** A thread's store was lost or applied early, with status 0, or a replay diverged.
- **Cause.** The log orders pages only against the synchronizing thread. A store during a grant was logged as another rank's, and one during
  the last replayed commit went into a view that was then destroyed. The order of threads also changes sums, addresses and clock readings.
- **Fix.** Before each commit and grant, a rank waits up to 100 ms for its other threads to block without a timeout. Otherwise the commit takes a
  commit checkpoint. A replay waits for the same state. Any thread that has run causes that checkpoint.
  Faults of other threads wait from a commit checkpoint to its commit, and during a replayed commit, whose pages are write-protected first.
- **Undone.** A reader thread that runs through a step's locks makes each release wait for a checkpoint. 2a7e326 therefore ended the
  protection of a restartable rank after three such releases. The tester of the restart fixes (a model) got a wrong sum with status 0 from
  that (`sleeping_thread_ends_replay_of_restartable_rank`), so it is reverted. `faults_auto.cached_pages` takes 105 to 131 s instead of 31
  to 38 s, in one run each on a busy machine.
- **Large ranks.** A rank over 32 MiB at first still trusted the order of its threads, so an OpenMP sum lost it. That limit is removed, which every
  deterministic OpenMP program pays for. With 256 MiB per rank, two OpenMP threads and three local nodes on a loaded machine, the mean
  of 20 steps rose from 54 to 231 ms if the threads only read that memory, and from 48 to 3,610 ms if they write it.
  At a load of about 100 on 32 cores, the five jobs of `thread_in_fault_handler_counts_as_idle` took 47 s before, and now exceeded the script's
  150 s twice. One such job alone survived its kill in 38 s. The script's limit is unchanged.
- **Open.** A sum that is printed before its commit still differs: `printed_openmp_sum`. A later fixer (a model) built none of three remedies.
  A checkpoint at the output would need the uncommitted pages. Accepting the other digits breaks R6. Repeating the replay until it matches does not end with many sums.
- **Cost.** See `docs/reference/restart.md`.
- **Test.** `restart_jobs.event`, and the findings' scripts.
- **Rejected.** A commit checkpoint after every thread, at any size: a throwaway patch took 4 to 7 s per step with 500 MB.
