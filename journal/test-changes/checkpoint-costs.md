# Tests that changed with the cost of checkpoints

| Test | Change | Reason | Verdict before and after |
|---|---|---|---|
| `Profiler.AssignsEachIntervalToOnePhase` | It also expects 0 s in `checkpoint` | It compares all phases, and that one is new | Passes, passes |

A tester (a model) that did not write the change accepts it: the test still compares every phase exactly.
