# A crash after a rank had named a new thread ended the job

The tester of the core, a model, found it.

**Symptom.** "It diverged at commit 3: openat has other arguments than in the log".

**Cause.** glibc's `pthread_setname_np` opens `/proc/self/task/ID/comm`, and a thread that the replay starts again has another ID.

**Fix.** That function and `pthread_getname_np` bypass the log, and a replay executes them again. Ignoring the ID in the comparison was rejected, because the replayed thread would have stayed without its name.
A program that builds such a path itself, for a thread that is newer than the checkpoint, still diverges.

The tester of the late fixes, a model, then found that a checkpoint could suspend a second thread inside such a call. The restored process could not open that path again, and
the call returned `EBADF`. The call now blocks the suspension signal from the translation of the ID to the `close`, which costs two system calls.

**Tests.** `thread_name_loses_rank` and `checkpoint_inside_thread_name_call_loses_rank`.
