# A node that woke after its eviction left its workers' children running

Finding: `child_outlives_woken_node`. The auditor of the known issues, a model, saw it in some runs of `woken_child_writes_files`.

- **Symptom.** The old worker's child kept appending to a file after its node had rejoined: 757 lines in 8 s.
- **Cause.** The node killed only the processes that a [tick without a lease](children-of-evicted-rank.md) had stopped. After a pause, it can learn of
  its eviction before that tick.
- **Fix.** It also stops the workers' process trees before it discards its state.
- **Cost.** One scan of `/proc` per eviction.
- **Test.** The finding's script, which delays the event loop. It failed in 8 of 8 runs without the fix.
