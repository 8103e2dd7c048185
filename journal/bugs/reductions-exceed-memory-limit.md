# Array sums made a node use four times its memory limit

Finding: `reductions_exceed_memory_limit`, by the tester of stress and limits (a model).

- **Symptom.** With sums of 4 MiB per step and `--memory-limit 256M`, a node's process took 962 MiB.
- **Cause.** Each element had its own vector of digits, and requests, log entries, records and messages each copied all of them.
- **Fix.** [Flat, shared arrays and a bound](../decisions/large-messages.md#reductions). The same node takes 157 MiB.
- **Tests.** The script, `excess_reductions_are_an_error`, and `Reductions.SumsOfSimilarTermsTakeAtMostThreeWords`.
