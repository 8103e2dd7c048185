# errno differed between a rank and its replay

Findings: `errno_differs_in_replay` and `errno_differs_in_rebuild`, by the tester of the clients (a model).

- **Symptom.** A rank that printed or stored `errno` after a synchronization diverged in its replay, or in the rebuild of its pages.
- **Cause.** The live engine left the `EAGAIN` of its own system calls there, and the replayer makes none of those.
- **Fix.** `call_checked()` preserves `errno` around each API function.
- **Tests.** The findings' scripts.
