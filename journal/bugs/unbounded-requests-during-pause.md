# Polled locks and signals had no back-pressure

Finding: `polling_during_pause_fills_memory`, by a tester of the core (a model).

- **Symptom.** While another node paused, a node grew to over 400 MiB under a limit of 200.
- **Cause.** An acquire that times out is answered before its backups confirm it, and left two log entries and a waiter. Signals have no reply, and filled the outbox.
- **Fix.** A rank's next acquire waits once 1,024 are unconfirmed. After 1,024 signals to one manager, a node only counts the further ones for each
  condition, until that manager confirms. More signals than workers equal a broadcast, so the counts need one entry for each distinct condition.
- **Cost.** A polling rank stalls with the paused backup. Every 1,024 signals cost one round trip.
- **Tests.** The script. The simulator's random scenarios use windows of 1 to 3.
