# Heap scans prevented all snapshots

Found by the tester of the operator's tools, a model. It was a regression of 285a1ea, which made scans frequent.

- **Symptom.** With split barriers, or with 24 ranks, a job wrote no snapshot after its first barrier, and logged nothing.
- **Cause.** A scan acquires an internal lock to see a free's earlier writes, and held it until the program's next commit. Any lock
  that is held across a barrier prevents its snapshot.
- **Fix.** The scan gives the lock up at once, with `AbandonLockRequest`, which commits nothing.
- **Cost.** None; each such lock saves a commit.
- **Tests.** `heap_scan_stops_snapshots` and `heap_scans_of_many_ranks_stop_snapshots`.
