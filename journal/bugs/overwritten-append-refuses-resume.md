# A resume was refused if one rank had overwritten a part of another's last append

Finding: `task_table_of_two_ranks_refuses_resume`, by the tester of stop and resume (a model). It came with [the plan](../decisions/rollback-plan.md).

- **Symptom.** Each resume said that another program had written to a file that only the job had used.
- **Cause.** The append's result was still in its rank's memory, so the plan searched for its bytes, and some of those had changed.
- **Fix.** The search ignores the bytes that other writes have proved, and also tries each offset at which the file may have ended.
- **Not chosen.** Writing the result at once would leave the same gap after a crash between the append and its result.
- **Cost.** None.
- **Test.** The finding's script, and `AppendWithoutResultMayBePartlyOverwritten` in `tests/snapshot/write_evidence_test.cpp`.
