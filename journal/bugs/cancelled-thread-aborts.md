# Cancelling a thread in a trapped call aborted the rank

Found by the tester of the fixes for host-local files (a model).

- **Symptom.** A job without faults ended in `std::terminate`.
- **Cause.** The cancellation acted at any instruction of the `SIGSYS` handler. C++ frames can be unwound only at their calls.
- **Fix.** Inside a trap the signal is deferred, and sent again before the program's own system call or at the end of the trap (`cancellation.cpp`).
- **Cost.** A thread whose output waits for the backup is cancelled only after that wait.
- **Test.** `cancelled_writer_thread_aborts`.
