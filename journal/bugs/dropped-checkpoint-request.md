# A rank dropped its node's request for a checkpoint

Findings: `condition_wait_drops_checkpoint_request` and `split_barrier_drops_checkpoint_request`, by the tester of the core (a model).

- **Symptom.** A rank never took another checkpoint. If it was unprotected, it stayed so, and one crash lost it.
- **Cause.** The node announces a request once. `LiveEngine::start_wait` discarded the reply that had it, and
  `Checkpointer::record_grant` ignored it after an attempt inside the same barrier.
- **Fix.** Both record the request. One that crossed an attempt costs one more checkpoint.
- **Test.** The findings' scripts.
