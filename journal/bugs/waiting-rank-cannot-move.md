# A rank that waits takes no checkpoint for its move

Findings: `held_rank_blocks_barrier_of_moving_rank` and `waiting_rank_blocks_withdrawal`, by two testers of the core (models).

- **Symptom.** A pausing node never withdrew while its rank waited at a barrier. If the barrier needed a rank that was already held for the same
  move, the job stalled for 15 s in each attempt.
- **Cause.** A move needs a fresh checkpoint, which a worker took only when a call returned.
- **Fix.** The node interrupts a wait at a barrier or for a condition. The worker takes its checkpoint there, and waits again. A hold does not
  expire while it delays nothing.
- **Rejected, by reading.** An immediate checkpoint of every moving rank would hold one at a release while another still computes.
- **Tests.** The findings, and `waiting_ranks_move_with_exact_result`. The simulator's workers take such checkpoints too. It showed that the hold
  of a rank which exits after the final barrier never ended, and that polling a hold which delays nothing exhausts its limit of events during a long stall.

**Waits for a lock.** The auditor of the known issues, a model, showed that case in `lock_waiter_blocks_withdrawal`. No checkpoint can follow an acquire, so the node
cancels a contended one that has no timeout. The worker takes its checkpoint, and asks again. That costs it its position in the queue, once for each move.
`drained_lock_waiter_continues` also restores that checkpoint after a crash. The simulator has the cancellation, but its workers take no checkpoint there.
A waiter that has written or acquired since its last commit still moves only after its release.

**A lead, not examined.** The tester of drains, a model, drained one of five nodes with ten ranks that use only locks: each takes one of three outer locks, and then holds a common
lock for 0.7 s. Of about 20 drains, 2 were neither done nor refused after 25 to 35 s. The probable cause is the delays of 20, 80 and 180 s in `postpone_holds`; see [the drain of a task queue](drain-of-task-queue.md).
