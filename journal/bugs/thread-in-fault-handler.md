# A thread in the fault handler counted as idle

Finding: `thread_in_fault_handler_counts_as_idle`, by the tester of the core (a model).

- **Symptom.** A rank with over 32 MiB, whose second thread wrote shared memory during a lock's use, diverged in 3 of 6 jobs with a crash.
- **Cause.** The check for idle threads recognized the library's futexes by their address range. The first chunk of the library's heap, which
  has the worker's mutexes, is outside it. A thread that waited there was taken to be blocked by the program, and the commit took no checkpoint.
- **Fix.** The fault handler counts its threads, and none is idle while that count is positive.
- **A bug of that fix,** which `faults_auto.cached_pages.*` showed as timeouts on a loaded machine. After a commit checkpoint the rank waited 2 s
  for a thread to become idle, while it held the mutex for which that thread's fault waited. In 15 s the tests' workload recorded 630 to 780
  events, against 7,800 to 14,100 before (two and three runs). That wait now ends at a fault; side by side both then recorded 2,100 to 2,300.
- **Tests.** The finding's script. It is a race: a later run of its five jobs passed without the fix.
  `CallLogTest.AThreadThatWaitsInTheFaultHandlerIsNotIdle` checks the rule with a given count.
