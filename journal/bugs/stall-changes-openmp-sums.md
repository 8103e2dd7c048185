# A stall changed the bits of OpenMP sums, and a timer hung a region

The tester of OpenMP regions and automatic restart, a model, found two faults of one timeout, and suspected a third.

| Symptom | Cause | Fix |
|---|---|---|
| Another machine paused for 8 s while thread 0 printed. All later sums had other bits, with status 0 | The 5 s of a turn exempted only page faults | A sleep of 50 ms does not count if one thread of the team was inside a single library call or logged system call for all of it (`job_wait.h`) |
| With a signal every 10 ms, a region that needs the timeout never ended | Only a sleep that ended with `ETIMEDOUT` counted | The sleep measures its time |
| A thread that was 100 ms late for a commit in `master` lost its turn. A test with a sleep reproduced it | `wait_for_live_team` abandoned the order | It only requires a commit checkpoint, unless a thread waits for thread 0, which happens in every run alike |

The suggested counter of threads inside the library was rejected: a thread that polls through the library is nearly always inside, so the timeout that such a program needs would never expire.
For the same reason, a call on a pipe, a file lock and an `open` are not exempt, since another thread of the team may be their other end.
An absolute deadline was rejected because a restore changes the clock's origin.

A node now warns at the first commit checkpoint after unordered regions. No result is marked as unverified: a wait that a failure causes no longer counts, and a thread that computes for 5 s on an overloaded host
cannot be told from one that does so in every run. If another event precedes the region in every interval, the checkpoint has that cause, and the warning is missing.

**Tests.** `output_stall_changes_openmp_sums`, `interval_timer_hangs_openmp_region`, `test_late_thread_keeps_its_turn_during_a_commit` and `test_tasks_get_checkpoints`.
