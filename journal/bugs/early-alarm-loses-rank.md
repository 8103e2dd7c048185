# A one-shot timer expired before the replay reached its record

Predicted by the fixer of signals, and reproduced by the tester of those fixes (models). It is a regression of [logging handlers' calls](handler-calls-are-unlogged.md).

- **Symptom.** An alarm's handler wrote inside an acquire. A replay that was slower than the original run lost the rank.
- **Cause.** The restored timer's handler ran after the last commit, where the log had another call.
- **Fix.** The record has the index of the expiration. The initial thread defers an expiration whose index a remaining record has.
  Deferring every one would hang a program that waits for an expiration that the log lacks.
- **Cost.** 8 bytes of log per signal.
- **Test.** `early_alarm_loses_rank`.
