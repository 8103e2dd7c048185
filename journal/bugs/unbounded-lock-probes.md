# A timed acquire repeated its probes without limit

Found by a sweep of the wide simulator, in seed 61083.

- **Symptom.** The run exceeded the simulator's limit of 2,000,000 events.
- **Cause.** A link delayed the token of a free lock. Each probe found no holder, and its reply started the next one at once.
  In a real job the worker's final cancellation ends that after 0.5 s, so the damage there was traffic.
- **Fix.** At most 64 probes for each cancellation. The protocol's locks have no timer on which a back-off could wait.
- **Cost.** If another worker takes the lock after the last probe, the acquire fails after 0.5 s instead of at its shorter timeout.
- **Test.** `protocol.TimedAcquire.SendsABoundedNumberOfProbesWhileALinkStalls`. Its seed failed without the fix.
