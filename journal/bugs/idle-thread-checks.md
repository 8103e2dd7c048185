# The check of idle threads erred in both directions

Found through one failure of `strict.idle_threads_and_a_restart_are_no_unreproducible_events` in CI: "a second thread of the program has run", before any fault.

## A thread that only the library had woken

`tdm_init_worker` suspends all threads to patch the atomic instructions of OpenMP code. The first checkpoint inspected them once, a few
milliseconds later. A released thread that still waited for a processor counted as active, so the rank sent diffs until its next checkpoint.

With six jobs on four loaded cores, 36 of 216 ranks showed it. `prepare_threads` now waits until threads that were idle before the patching are
idle again, and 0 of 216 did. `strict.idle_thread_that_waits_for_a_processor_is_no_unreproducible_event` failed 5 of 6 times without the fix.

## A thread that ran without gaining run time

The check took an unchanged scheduler clock as the proof that a thread had not run. With `CONFIG_PARAVIRT_TIME_ACCOUNTING`, the kernel subtracts
steal time from that clock, and a short run can be charged nothing. A program that woke a thread and waited until it blocked again measured this on a
loaded virtual machine:

| Evidence | Wake-ups that left it unchanged |
|---|---|
| The thread's clock | 260 of 576,585 |
| The count of time slices in `/proc/PID/task/TID/schedstat` | 0 of 787,593 |

Such a thread's work was missing from the input log, and its commit got no checkpoint, so a replay could have differed unnoticed. No job was seen to do so.
The check now compares both, which costs five more system calls per idle thread and commit.

## Kernels without `CONFIG_SCHED_INFO`

They have no count of time slices. The counts of context switches in `status` exist on every kernel, but change only after a thread has set its state to sleeping.
Reading `/proc/PID/task/TID/syscall` first closes that interval: the kernel answers `running`, or waits until the thread has left its processor. These two files are the
fallback, since they cost twice the system calls. A thread without any count is never idle. The fallback is tested with a constant run time, but not on such a kernel.
