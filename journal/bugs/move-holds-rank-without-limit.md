# A move could hold a rank without limit

Found by the simulator, seed 795 of `protocol.FromSeed/WideScenarios`, after d8d3238.

- **Symptom.** While a link stalled, the node counted ticks until the run exceeded its limit of events.
- **Cause.** Only idle ticks counted towards the timeout of a hold, and none was idle during a transfer or a trial.
- **Fix.** A move is cancelled after ten minutes of them. A rank whose checkpoint needs longer stays on its node.
