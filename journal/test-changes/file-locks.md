# A file lock that several ranks take

`restart_in_split_barrier_keeps_flock` required status 0 after the crash of a rank that holds a `flock` which the others take later.
Whether they take it before the successor depends on timing, and [then the result can be wrong](../bugs/file-locks.md#another-rank-took-the-lock-before-the-successor).
The test now also accepts status 1, but only if the computation has finished and that lock is the cause. It still requires all three records,
which shows that the successor has released the lock.

A model that did not write the change accepts it. Status 0 for this program depended on timing, and the test still fails if the successor keeps the lock.
