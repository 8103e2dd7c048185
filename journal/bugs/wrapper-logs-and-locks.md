# A wrapper's appended logs and locks fail a restarted job

The tester of the wrapper fixes, a model, found these.

**Symptom.** `echo header >log; ./solver | tee -a log` had the exact log after a crash, but status 1.

**Cause.** The node took every appended file that was not empty for the predecessor's.

**Fix.** The guard notes which files the wrapper has truncated or created, and the node treats those like the file of a plain `tee`.

**Test.** `recreated_filter_log_fails_job`.

**Later fixes.** Each has the test of that name.

- `removed_filter_log_repeats_output`: the guard had ended before `tee` created the hidden file. The reader of the program's pipe now completes such a
  removal after the restore too. Other processes do not, because the wrapper's next append would delete another rank's results.
- `unrelated_filter_log_fails_job`: an appended file is reported only if its size has changed when the filters have exited, which covers one that buffers.
- `removed_redirection_loses_rank`: an inherited file with `O_APPEND` is now guarded like any output, and an open for appending reaches the real file.

**Open.**

- `growing_filter_log_fails_job`. Comparing the new bytes with the program's output would miss a filter that rewrites lines. The check stays, because
  the bug that it fixed repeated data with status 0.
