# After a helper that loads the library, a wrapper's outputs were lost with status 0

**Found by** the tester of the clients (a model). A wrapper ran `./solver --version`, wrote a local file, and started the solver. The host was lost, and the job ended with 0 and without the file.

**Cause.** The first process that loaded the library took the tracer's changes, and the tracer exited.

**Fix.** The tracer copies its changes to each such process, detaches only that one, and ends at `tdm_init_worker`. A variable has its process ID, so a program that executes itself finds it again.
A helper that exits with outputs attaches itself again, and names them. The tracer records its open files too, because their streams are flushed after the destructors.

Tracing each process until `tdm_init_worker` would be simpler, but would slow every setup that reads a large input.

**Cost.** A wrapper's background processes stay traced during the setup.

**Still a precondition.** A helper's own outputs are missed if it is killed, calls `_exit` or `execve`, or starts the rank itself. In another PID namespace the ID is void, so the tracer exits as before.

**Test.** `wrapper_output_after_helper_is_lost`.
