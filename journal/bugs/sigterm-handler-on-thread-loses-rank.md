# A rank is lost if its handler of `SIGTERM` prints on a second thread

- Class: lost job. Promise: R1; the manual excludes output from other threads.
- Trigger: a worker gets `SIGTERM`, which its initial thread blocks. The handler prints and exits.
- Expected: the job continues. Actual: the rank is lost.
- Cause: only the initial thread's calls are logged, so the output ends the protection.
- Found by: reading, and shown by the auditor of the known issues (both models).
- Fix: none was attempted.
- Test: `sigterm_handler_on_thread_loses_rank`, in the state `open`.
