# A job never ended if `main` called `pthread_exit`

A tester, a model, found it.

- **Cause.** The C library calls `exit` when its count of threads reaches 0, and the library's own threads never end.
- **Fix.** They are subtracted from that count, `__nptl_nthreads`, which glibc exports from 2.34. With an older one the job still hangs.
- **Rejected.** A destructor of a thread-specific key that waits for the other threads: a thread that joins the initial one would hang.
- **Test.** `thread_exit_after_finalization_hangs`.
