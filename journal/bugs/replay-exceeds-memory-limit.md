# A node exceeded its memory limit during a replay

K20, seen as a flaky `MemoryLimit.JobThatCannotRecoverIsWarnedAtTheStartAndEndsWithinTheLimit`, and the finding
`replay_reads_zero_pages_beyond_memory_limit`, by the tester of the paging (a model).

- **Symptom.** 438 MiB under a limit of 384 on a busy machine. With random pauses of the processes, 5 of 24 runs reached 379 to 437 MiB.
- **Cause.** In each of them a surviving worker was slow, so the lost rank's replay ran beside its uncommitted data. The ledger had only an
  estimate for the replay, as evictable memory, so its 58 to 91 MiB never counted against the pool. A replay also never evicted the
  zero pages that it had read.
- **Fix.** A replay publishes the size of its memory file as required (`ReplayAccount`). It evicts its copies, including zero pages, down to
  its allowance, and fails with the sizes if the node's workers still exceed the pool.
- **Cost.** One `fstat` per fault window and per segment of a replay. A replay that used to finish above the limit now fails.
- **What remains.** A job that does not fit after a failure still ends then. Pages that the failed process had opened, found unchanged and
  evicted stay in the replay until the segment ends.
- **Tests.** `MemoryLimit.ReplayBesideUncommittedDataEndsTheJobWithinTheLimit`, which measured 443 and 455 MiB without the fix, and the
  finding's script.
