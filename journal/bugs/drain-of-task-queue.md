# The drain of a task queue took 100 s, and was then refused

Finding: `drain_of_task_queue_is_refused`. Found by the tester of the core, a model. It is a regression of [the fix for split barriers](split-barrier-writes-block-drain.md).

**Symptom.** After one barrier a job used only locks. Two ranks were to move, and one committed every 3 s. The drain was refused.

**Cause.** Each expired hold freed its rank until a barrier that never came. The other rank was held meanwhile, and the two alternated until the expiries were used up.

**Fix.** An expiry frees a rank only if a moving rank of the same node waits inside a barrier without its checkpoint. Otherwise the holds of 1, 2, 4 and 8 s follow each other, as at 98936ca6.
After the last one the held ranks run on to a barrier once, instead of the cancellation, because that rank may be on another node. A hold outside a barrier ends the freedom of the node's other ranks.

**Rejected.** A message that tells all moving nodes of such a rank. It needs a new kind of `MoveAnswer`, for a case that now only takes longer.

**Cost.** If the rank inside the split barrier is on another node, the job stalls for 15 s instead of 1 s. A move that cannot succeed has two attempts of 15 s.

**Tests.** The finding, and `split_barrier_writes_block_drain` for the other case.
