# A message from an OpenMP critical section left the rank unprotected

The tester of OpenMP regions and automatic restart, a model, found it: a warning in every fifth step lost 4 of 12 jobs.

- **Cause.** The log had only the calls of the initial thread, so any other thread's output stopped it.
- **Fix.** A thread that has the turn logs its write to the standard output or error with the stream's offset and a checksum. A replay compares
  both, and the node drops the repeated bytes. Such a write excludes the initial thread's outputs, so that it never separates an intent from its result.
  The interval still ends with a commit checkpoint, so no audit has to repeat the write.
- **Rejected.** Logging it in the initial thread's sequence: that thread's calls take no turn, so the order of the records would vary.
- **Not covered.** Writes to files, writes outside a critical section, and writes after an event leave the rank unprotected until its next commit, as before.
- **Test.** `openmp_thread_output_loses_rank`, whose third job checks that a replay with other bytes fails.
