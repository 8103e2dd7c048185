# Undoing an extension removed another rank's equal bytes

Found by the tester of the fixes of signals (a model).

- **Symptom.** A shared file had 5 bytes instead of 9, with exit status 0.
- **Cause.** The undoing compared only the file's size and contents.
- **First attempt.** The log had the file's modification time after each write that follows `SIGTERM`. That missed writes within one tick of the clock,
  writes just before the query of that time, files with `O_APPEND`, and a worker that was killed inside its write.
- **Fix.** The write and the truncation each hold a write lease, which the kernel grants only if no other description of the file is open. Under the first,
  the worker lowers the modification time by 1 ns, so that any later write changes it. Without both leases and that time, the file stays and the rank is lost.
- **Cost.** The rank is lost if another process merely has the file open. Leases do not exclude other hosts, so a job on several hosts
  undoes nothing on a shared file system. `sigterm_handler_prints_and_exits` is open again for that.
- **Test.** `sigterm_undo_detects_other_writer`. Three of its five jobs exited with 0 and a file of 5 bytes before the fix.
- **Open.** `sigterm_undo_removes_equal_bytes` and `sigterm_undo_after_unrelated_write`, as lost jobs.

## Rules that would need no undoing

The fixer (a model) considered three, and built none.

| Rule | Obstacle |
|---|---|
| `SIGTERM` kills a protected worker without its handler | Programs that agree to stop after it, or that save their state at the end of a job, would break |
| The effects of an exit stay, and only a successor that uses those paths is lost | Other ranks, subprocesses and listings would read them unnoticed, as in `sigterm_exit_leaves_new_file` |
| The first change of a file after `SIGTERM` waits, and runs only if the job is ending. Otherwise the worker is killed | A node does not know whether the others have got the signal too, so membership would have to decide that. A program that writes and then agrees to stop would lose its signal |

The third would fix `sigterm_exit_leaves_new_file` and `sigterm_handler_in_barrier_changes_file`.
