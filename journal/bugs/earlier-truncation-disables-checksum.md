# An earlier truncation disabled the checksum of a later write

Finding: `earlier_truncation_disables_checksum`, by the tester of the operator's tools (a model).

- **Symptom.** The job rewrote and truncated a file twice, and another program then overwrote it. The rollback discarded those bytes, with status 0.
- **Cause.** A write is not compared if a truncation lies inside its range, and the truncations that preceded it counted too.
- **Fix.** Only those count that may follow it: a later one, an incomplete one, or one in an interval with several writers.
- **Test.** The finding.
