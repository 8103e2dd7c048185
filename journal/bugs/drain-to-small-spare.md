# A drain to a spare with too little memory ends the job

Finding: `drain_to_small_spare_ends_job`, by the tester of membership and the operator's tools (a model). It is open.

- **Symptom.** The spare receives replicas that leave no memory for its workers. All nodes exit with 1, although no copy
  was lost.
- **Cause, from reading.** `check_move_requirements` checks the target's limit only after the copies.
  `MemoryController::update_limits` counts the joining replicas earlier, and ends the job.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
