# A crash after a rank had named a new thread ended the job

The tester of the core, a model, found it.

**Symptom.** "It diverged at commit 3: openat has other arguments than in the log".

**Cause.** glibc's `pthread_setname_np` opens `/proc/self/task/ID/comm`, and a thread that the replay starts again has another ID.

**Fix.** That function and `pthread_getname_np` bypass the log, and a replay executes them again. Ignoring the ID in the comparison was rejected, because the replayed thread would have stayed without its name.
A program that builds such a path itself, for a thread that is newer than the checkpoint, still diverges.

**Test.** `thread_name_loses_rank`.
