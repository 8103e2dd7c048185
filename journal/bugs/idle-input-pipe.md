# An idle input pipe blocked the restart of rank 0

Finding: `idle_input_pipe_blocks_restart`. Found by the tester of the operator's tools, a model.

**Symptom.** After a crash, rank 0 did not get its unread input until the writer of the pipe sent more. A writer that waited
for the job's answer never did.

**Cause.** One thread served all requests, and was blocked in `read` for the failed node's.

**Fix.** A second thread answers the requests for bytes that have been read already.

**Cost.** One idle thread in the launcher.

**Test.** The script.
