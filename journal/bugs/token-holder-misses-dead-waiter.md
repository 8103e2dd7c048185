# The node that has a lock's token is not told of a dead waiter

Finding: `token_holder_misses_dead_waiter`, by the sixth tester of the core (a model), from an earlier lead.

- **Symptom.** With `--restart phases`, a lock's waiter is killed. The holder's next three acquires return `TDM_OK`, and a later
  one on another node returns `TDM_OWNER_DIED` (3 of 3 runs). If that other node acquires first, it is told at once (2 of 2).
  The waiter has written nothing under the lock, so no data is wrong.
- **Cause.** Recovery gives the dead owners to the lock's manager, which attaches them to the next `LockRequest`. The holder's
  node restores its token without them, and sends no request.
- **Fix.** A restored token serves no further acquire. Its node requests the lock from the manager again.
- **Cost.** One round trip for each lock that was held during a recovery.
- **Test.** The script.
