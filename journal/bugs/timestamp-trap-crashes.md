# The trap of `RDTSC` crashed ranks that blocked `SIGSEGV`

Found by the tester of events (a model). A regression of the logging of `RDTSC` under `--replication auto`.

- **Symptom.** A healthy job ended with 139 if it read the counter after blocking all signals before `tdm_init_worker`, around an output, or in a handler of `SIGTRAP`.
- **Cause.** The kernel kills a thread whose fault raises a blocked signal, and those three paths left the trap set.
- **Fix.** The logging is reverted, and `timestamp_loses_unsent_pages` is open again. Checks in those paths would be no closed rule (from reading): the mask also changes
  through `sigreturn` and through system calls that the default filter does not trap. Under `--replication replay`, which keeps its trap, a thread that blocks `SIGSEGV` takes no interval checkpoint.
- **Test.** `timestamp_with_blocked_signals_crashes`.
