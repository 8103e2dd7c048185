# A signal discarded queued output with status 0

The tester of the operator's tools, a model, found it.

**Symptom and cause.** The launcher of a finished job got `SIGTERM` while it waited for a slow reader, and exited with 0 after 57 of 300 lines. Its status did not depend on the queue.

**Fix.** Queued output at the exit gives status 1, and a message if the standard error is writable.

**Test.** `signal_discards_queued_output`.
