# Releasing many held locks takes quadratic time

Lead of the tester of stress and limits (a model).

- **Symptom.** Two ranks needed 2.3, 9.7 and 28 s to release 4,000, 8,000 and 16,000 locks each, on loaded cores.
- **Cause.** At each commit, every replica copied all held locks into the committed and the reserved ones.
- **Fix.** It applies only the locks that have changed since the previous commit. The same runs took 0.3, 1.1 and 1.0 s.
- **Limit, from reading.** An output still logs all locks that the rank holds.
- **Test.** `held_locks_cost_quadratic_time`, on request, and `ReservedLocks.CommitCopiesNoUnchangedLock`. The simulator checks the reservations.
