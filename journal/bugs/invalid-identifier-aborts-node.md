# A message with an invalid rank or block aborts a node (open)

Found by an outside review, a model, from reading (K59). The auditor of the known issues, a model, showed it in the simulator.

**Cause.** The decoder bounds lengths, but not identifiers. The handlers treat those as invariants, and some do not check them.

**Test.** `tidemark-simulate --defect invalid-identifier --first-seed N --seed-count 1` replaces one rank, shard or block in 1% of the messages. CI does not run it,
because some seeds end the process. Seeds 1 to 300:

| Outcome | Seeds |
|---|---|
| An exception or a failed check, which aborts a node or is the model worker's | 240 |
| The job hangs | 20 |
| A stale read | 11 |
| Replicas differ, or a freed block stays | 6 |
| A fatal signal | 2 |
| No violation | 21 |

So the earlier guess that every handler aborts was wrong.

**Attempt.** An archive walked each delivered message through its `TIDEMARK_FIELDS`, and required a rank below the worker count, a shard up to it, and a block up to `kBlockCount`.
It refused a message in 283 of those seeds, and the others had no violation. Without the defect it refused none in 1,200 seeds, with snapshots, checkpoints, replay, exclusive pages and page orders.

**Why it was not kept.**

- The simulator resumes no snapshot with another worker count, whose state could have larger ranks. A wrong refusal would end a healthy job, and the whole CI could not be run on it.
- A node cannot request another one's eviction for this cause. A dropped message is never repeated within its epoch, so the only reaction is to end the job, which survives most of the aborts.
- Its time on the protocol thread was not measured.

Only a defect or a holder of the secret can send such a message, and either can as well send a valid identifier that is wrong.
