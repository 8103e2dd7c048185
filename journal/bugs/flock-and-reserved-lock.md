# A restored `flock` deadlocks with what the rank's failure reserves

Findings: `flock_and_reserved_lock_deadlock`, by testers of the core and of the clients, and `restart_in_split_barrier_keeps_flock`,
by the former (models). Both are open.

- **Symptom.** Ranks take a `flock` and then a Tidemark lock, or free a `flock` inside a split barrier. After one crash no rank continues.
- **Cause.** The crash frees the `flock`, and the Tidemark lock stays reserved. Another rank takes the former and waits for the latter, while
  the successor waits for the `flock`. In the second case the successor holds the `flock` while it waits for the barrier, which it does
  before the code between the halves.
- **Rejected, by reading.** A successor that goes on without its `flock` writes beside a holder that need not be blocked, which turns a
  hang into a damaged file.
  Deferring it, as for the lock of an unfinished append, has that effect too: the successor's remaining writes precede its release of the Tidemark lock.
  And whichever way it continued, the other rank has taken a restored lock, so the job would end unverified. Only a reservation gives status 0.
- **Tried, and not kept.** `restore_file_locks` deferred every lock that it could not get at once. In one run the finding then ended after 5 s with all 12 records,
  but with status 1: "its restart has interrupted a file lock that rank 2 also takes". So the job still fails, and the successor writes without its `flock`.
- **Untried.** Reserve file locks job-wide, as appends are, with shared locks, ranges and `LOCK_NB`. Let a successor run between the
  halves of a barrier, which needs the previous barrier's view of each page.
