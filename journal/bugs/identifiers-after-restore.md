# A restored program's identifiers named other threads, or none

**Findings.** `thread_id_reused_after_restart`, `priority_inheritance_mutex_after_restart` and
`proc_directory_of_getpid_after_restart`, by the testers of leads and of contracts, both models.

**Symptom.** A new thread entered a recursive mutex that a restored thread held, and an update was lost. A contended
priority-inheritance mutex hung the rank. `/proc/PID` of `getpid()` did not exist, which ended programs that use `psutil`.

**Cause.** A restored thread keeps its first identifier in the C library. The new host could give the same number to a new
thread, and only signals and scheduling calls translated it for the kernel.

**Fix.** A new thread that gets the first identifier of a restored one exits before it runs any code of the program, and
`clone` is repeated. Paths in `/proc`, processor clocks, timers' target threads, priorities and process groups are translated. A
restored process implements private priority-inheritance futexes with ordinary waits.

**Cost.** One `gettid` per new thread. After a restore, those mutexes exclude each other but pass on no priority.

Robust and process-shared mutexes are in [a later entry](robust-mutexes.md).

**Tests.** The findings' scripts.
