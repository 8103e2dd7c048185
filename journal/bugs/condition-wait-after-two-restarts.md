# Two restarts could hang a condition wait

Found by the tester of the core, a model.

- **Symptom.** A rank that had freed heap memory failed twice inside `tdm_wait_condition`, and never returned from it.
- **Cause.** The first successor did not know that it was in a wait. Its commit checkpoint for the release of an internal lock
  therefore lacked the wait, and the second successor expected a grant that its node did not owe.
- **Fix.** `LiveEngine::resume_rank` restores that state. It costs nothing.
- **Test.** `worker.ResumedRank.RemainsInItsConditionWaitUntilTheGrant`. The tester's script was lost, and has not run on the fix.
