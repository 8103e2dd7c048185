# Undoing an extension removed another rank's equal bytes

Found by the tester of the fixes of signals (a model).

- **Symptom.** A shared file had 5 bytes instead of 9, with exit status 0.
- **Cause.** The undoing compared only the file's size and contents.
- **Partial fix.** The log has the file's modification time after each write that follows `SIGTERM`. If it has changed, the file stays and the rank is lost.
- **Cost.** The rank is also lost if another one has written only to an earlier part of that file, which was harmless. Files with `O_APPEND` are not affected.
- **Test.** `sigterm_undo_detects_other_writer`.
- **Open.** `sigterm_undo_removes_equal_bytes`, for the lost job and for writes with equal times. `sigterm_undo_after_unrelated_write`, for that cost.

## Rules that would need no undoing

The fixer (a model) considered three, and built none.

| Rule | Obstacle |
|---|---|
| `SIGTERM` kills a protected worker without its handler | Programs that agree to stop after it, or that save their state at the end of a job, would break |
| The effects of an exit stay, and only a successor that uses those paths is lost | Other ranks, subprocesses and listings would read them unnoticed, as in `sigterm_exit_leaves_new_file` |
| The first change of a file after `SIGTERM` waits, and runs only if the job is ending. Otherwise the worker is killed | A node does not know whether the others have got the signal too, so membership would have to decide that. A program that writes and then agrees to stop would lose its signal |

The third would fix `sigterm_exit_leaves_new_file` and `sigterm_handler_in_barrier_changes_file`.
