# A handler's backtrace inside a barrier loses the rank

Found by the tester of the fixes of signals (a model). It is a regression of [logging handlers' calls](handler-calls-are-unlogged.md).

- **Symptom.** A handler of `SIGUSR1` printed a native backtrace inside a barrier. A crash before the next commit lost the rank.
- **Cause.** The replay sends the signal from other frames of the library.
- **Partial fix.** The log has the result of `backtrace` in a handler whose signal a replay repeats. Test: `handler_backtrace_is_replayed`.
- **Other unwinders.** The number of writes can differ too, so a replay would have to skip the handler's records, which have no end marker.
  The logging stays, because without it a restart repeated lines with exit status 0.
- **Open.** `handler_backtrace_loses_rank`.
- **Attempt.** With the frames of this library and of libc omitted in the finding's callback, both executions print the same lines, and the finding passes. The library could do that only by redirecting
  `_Unwind_Backtrace`. That would also change glibc's `backtrace` in every program, and could pass one unwinder's contexts to another where two are loaded. It would miss libunwind's own interface and a static libgcc, so it was not built.
