# The log lacked the calls of a handler that interrupted the library

Found by reading, and reproduced by the fixer of signals (a model).

- **Symptom.** A handler of `SIGUSR1` or `SIGALRM` printed inside a barrier, an acquire or a write. After a crash, later lines appeared twice, and the
  handler's count was 0, with exit status 0. If it printed during a computation, the rank was lost.
- **Cause.** Such a handler inherited the `LibraryScope` of the code that it interrupted. Logging its calls alone would have made every such replay diverge.
- **Fix.** The handler runs as application code, and the log has its signal. A replay sends that again in the same synchronization function, or before the
  program's next record. A signal inside a logged call stays blocked until the call's record is complete, as `SIGTERM` did, and one inside an allocation
  of the library until that ends. A first version sent signals only at records: under a flood, one before a sleep then hid one inside it.
  A repeated expiration restarts its timer's interval, so an alarm does not expire twice.
- **Cost.** 168 bytes of log per signal. A handler waits while an output waits for the backup. A one-shot timer's handler that writes loses the rank
  if the restored timer expires before the replay reaches its record ([since fixed](early-alarm-loses-rank.md)).
  So does [a backtrace](handler-backtrace-loses-rank.md).
- **Test.** `handler_writes_inside_synchronization`. It does not reach an allocation.
- **Later.** `output_after_signal_outside_wait` needed [a checkpoint before the output](output-after-event.md).
