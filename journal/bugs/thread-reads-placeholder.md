# In a replay, a second thread read /dev/null

**Finding.** `thread_reads_placeholder_in_replay`, by the tester of the clients, a model.

**Symptom.** A thread read an input through a descriptor with `O_RDWR`, which the initial thread then closed. The replay's sum was 0.

**Cause.** `/dev/null` stood in for each writable file that the log closes, but other threads' reads are not logged.

**Fix.** Such a file is opened for reading, and its logged status is verified as for any other input. A placeholder for a file
that cannot be opened now fails the replay at its first use.

**Cost.** A replay opens the outputs that the log closes.

**Test.** The finding's script.
