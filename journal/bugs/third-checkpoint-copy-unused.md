# A rank was lost although its third checkpoint copy was intact

Findings: `restart_waits_for_hung_disk`, and `third_checkpoint_copy_unused`. Found by the tester of the operator's tools, a model.

- **Symptom.** With `--replicas 3`, a node crashed while its first backup's checkpoint disk hung. The rank was lost after `--unavailable-timeout`.
- **Cause.** The new primary is chosen without regard to its disk, and no other replica was tried.
- **Fix.** If a replay waits for a disk that has stalled for 10 s, the node reports the rank as failed, and the planner rotates its in-sync
  replicas. A node does that once for each rank, so disks that all stall cause no cycle. It keeps a rank that has run on it, and so may need its files.
- **Cost.** One more restart of the rank, and one more field in `ChangeRequest`.
- **Limits, from reading.** A rebuild of unsent pages under `--replication replay` still waits for the first backup's disk. A disk that has hung
  for 30 s still makes all replicas discard the checkpoint.
- **Second fix.** If the disk never returned, the finished job did not exit, because a worker's disk thread was in an uninterruptible call.
  A node now reads a finalized worker's status from `/proc` if only that thread remains, with `SIGKILL` pending.
- **Third fix.** A wrapper waited for such a worker. If the program has status 0 and the wrapper's probe has found nothing left to do, as for an exact restart,
  the node kills the wrapper after 2 s.
- **Open.** A wrapper with a filter or further commands still waits. The process of that disk's node cannot exit either, and only a launcher abandons it.
  Both would need disk accesses in a separate process, which was not tried.
- **Tests.** `restart_waits_for_hung_disk`, `hung_disk_blocks_worker_exit`, `third_checkpoint_copy_unused`, `blocked_disk_thread_hides_exit_status`, `blocked_disk_thread_stalls_wrapper`, and `Failure.RelocatedRankRestartsOnItsBackupAndKeepsItsReplicas`.
