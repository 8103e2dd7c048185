# A restart repeated the outputs of concurrent threads

Found by the tester of the clients, a model.

**Symptom.** Four threads appended one record each while their node hung and then crashed. The job ended with status 0 and six records.

**Cause.** Only the thread that stopped the input log waited until the backup knew that the rank was unprotected. The other threads,
including the initial one, found the log stopped and wrote at once, while the backup could still replay the rank.

**Fix.** Every output and other unrepeatable operation waits in `replicate_unreplayable_reason` until one thread has completed that
round trip for the present log. Later calls only compare two counters.

**Test.** `concurrent_thread_outputs_are_repeated`.

**Compared with the manual of 0.2.0.** The script accepts a lost rank, and stays fixed. The reasons for an unprotected rank
included "A subprocess, output from another thread than the initial one, or another call that cannot be repeated".
