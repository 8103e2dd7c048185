# A crash lost flushed output with `--restart phases`

The tester of the operator's tools, a model, found it.

**Symptom and cause.** With a slow reader, a crash lost 67 of 300 lines, with status 0. A commit did not wait for the delivery of earlier output, which a start in `main` does not repeat.

**Fix.** In that mode a commit waits as a checkpoint does. That costs each commit about ten system calls in the node, and after output a round trip to the launcher.
From reading, a flushed incomplete line is still lost without a launcher, and so is the undelivered output of an unprotected restartable rank under `--restart auto`.

**Test.** `phases_lose_flushed_output`.
