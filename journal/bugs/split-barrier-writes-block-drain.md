# A write inside a split barrier made a drain fail

Finding: `split_barrier_writes_block_drain`. Found by the tester of clients and paging, a model.

**Cause.** One moving rank could take its checkpoint only after the barrier. The other was held at a release before it, and again at its next one after each expiry.

**Fix.** A rank whose hold expires outside a barrier runs until its next arrival. In case the job no longer uses barriers, that ends after 20, 80 and 180 s.

**Cost.** In a phase without barriers, a move whose first hold expires takes 20 s longer, and one that cannot succeed is cancelled after 5 minutes instead of 15 s. The job runs meanwhile.

**Left, computed.** If the step takes over 100 s, the expiries are used up before the barrier.

**Test.** The finding. The fix caused [a regression](drain-of-task-queue.md), whose repair changed when a hold is postponed.
