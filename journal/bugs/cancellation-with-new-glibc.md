# pthread_cancel() did not end a blocked thread on glibc 2.41

Finding: `pthread_cancel_with_glibc_2_41`, by the tester of the contracts (a model).

- **Symptom.** `pthread_join` never returned for a cancelled thread that waited in `read`.
- **Cause.** From 2.41, glibc's signal handler cancels only if it has interrupted the system call instruction of a cancellation
  point. A trapped call waits inside the `SIGSYS` handler.
- **Fix.** A wrapper runs glibc's handler a second time, with the address of the trapped instruction (`cancellation.cpp`). This
  covers every trapped call, and leaves those that are no cancellation points alone. A signal that arrives between a trap and
  the start of its handler is sent again.
- **Cost.** As on every older glibc, a thread can be cancelled just after its call has transferred data.
- **Not chosen.** Without `SA_RESTART` for that signal, calls that are no cancellation points would fail with `EINTR`.
- **Tests.** The finding's script, and `CallLogTest.ABlockedThreadCanBeCanceledAfterARestore` on glibc 2.41.
