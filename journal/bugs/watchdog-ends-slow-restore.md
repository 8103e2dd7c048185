# The replay's watchdog ends a restore that waits for storage

Findings: `slow_restore_loses_rank`, by the tester of stress and limits (a model), and `nfs_write_delegation_loses_rank`, by the tester of sites (a model).

- **Symptom.** "Its replay failed: it made no progress for 60 s", while the process read its checkpoint from a slow disk, or while its `open` waited for the
  lease of a failed NFS client. A restartable rank that opened a file before `tdm_init_worker` exceeded `--start-timeout` in the same way.
- **Cause.** Only the process's own reports counted as progress. It sends none during its restore, in a page fault or in a blocked call.
- **Fix.** `StorageWaitMeter` samples the process and its descendants eight times per `--start-timeout`. A period does not count if one of them has read 1 MiB, or, up to
  `--unavailable-timeout`, if one is blocked in a file system. Restarts, starts in `main`, resumes, moves, rebuilds and audits all use it. A replay that computes, sleeps,
  deadlocks or is stopped ends as before.
- **Rejected.** Reports from the restorer cover no blocked call and no wrapper. Counting all faults, or the reads of all threads, would let a loop that
  allocates or polls run forever. The state `D` alone misses NFS's `open`, FUSE and leases, which sleep interruptibly.
- **Cost.** A replay on a file system that never answers ends after `--unavailable-timeout`. Where `ptrace_scope` is 2 or 3 the node cannot see the call, so a deadlocked one does too.
- **Tests.** `blocked_open_loses_rank` and `StorageWaitMeterTest`. The two findings run on request. No test has a slow resume, move or rebuild.
