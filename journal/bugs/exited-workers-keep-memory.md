# A node keeps the memory of its exited workers

Finding: `exited_workers_keep_their_memory`, by the tester of the core (a model).

- **Symptom.** While one rank reads the result and the others have exited, a node uses 707 to 729 MiB of its 640 MiB,
  without a warning.
- **Cause, from reading.** The exit of a worker closes its account, but only `kill_worker` calls
  `SharedPageStore::detach_worker`. The view file stays open, and the other ranks get its share of the pool.
- **Fix.** The node closes a view once the rank's exit is in the log; see also [the rest of the budget](unsent-heap-pages-escape-budget.md).
- **Tests.** The finding, and the smaller `exited_worker_views_stay_open`.
