# Commit checkpoints made ranks with threads too slow

Findings: `sleeping_thread_slows_every_commit`, `elapsed_time_with_python_threads`, `thread_pool_results_freed_in_replay` and
`late_import_with_python_threads`, by the testers of the restart fixes and of clients (models), and the fault tests `cached_pages`.

- **Symptom.** A thread in `sleep(3600)` made each release 45 to 900 times slower. Python jobs with a thread pool passed their
  tests' timeouts, and `cached_pages` took up to 300 s on a busy machine.
- **Cause.** Every wait with a timeout counted as a running thread. Each commit checkpoint then wrote, compared and rewrote the whole
  image, mostly libraries: 14 MB in `cached_pages`, and 90 MB in Python. The next interval logged every accessed page, 2 MB per commit,
  although its own checkpoint was certain. The wait for spinning threads was no cause, because small ranks skip it.
- **Fix.** A commit checkpoint appends the pages whose hashes have changed to the file of the previous one, and each backup extends its own
  file. A new file begins when the increments would exceed the image, or 512 MiB. An interval logs no pages if its checkpoint is certain.
  A thread in a sleep, a timed wait or `sigwait` is idle, and the end of that wait is the event. The wait lasts until a replay has ended, or a
  commit without a checkpoint has hashed its pages.
- **Cost.** 32 bytes of memory per page of the image. Increments take the disk space that the input log had. There are none on a `tmpfs` or under
  `ulimit -f`, where they could exceed a limit that two images meet.
- **Measured.** The workload of `cached_pages` made 12 steps in 10 s at a load of about 25, and makes 20 at a load of 52. The tests take 61 to 90 s at a load of 80 to 90.
  Each of their commits still needs a checkpoint, because the racing thread's reads reach the output.
- **Test.** `restart_jobs.event.waiting_threads_need_no_checkpoints_and_do_not_wake_in_a_replay`, `ImageFormatTest`, `CheckpointStoreTest`, and the findings' scripts.
