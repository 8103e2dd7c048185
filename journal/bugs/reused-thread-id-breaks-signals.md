# A successor's process ID was taken for a thread's first ID

The tester of the core, a model, found it.

**Symptom.** After a restart, `pthread_kill` failed with `ESRCH`, and the rank was unverified or hung.

**Cause.** glibc passes the real process ID there, and `send_signal` translated it like a thread's first ID, which it happened to equal.

**Fix.** `translate_process_id` leaves the real ID of the process, and that of a live child, unchanged. Signals and `/proc/PID` use it.
A child that gets the first ID of the process itself stays ambiguous, and counts as the process.

**Test.** `reused_thread_id_breaks_pthread_kill`.
