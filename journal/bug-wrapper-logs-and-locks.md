# A wrapper's appended logs and locks fail a restarted job

The tester of the wrapper fixes, a model, found these.

**Symptom.** `echo header >log; ./solver | tee -a log` had the exact log after a crash, but status 1.

**Cause.** The node took every appended file that was not empty for the predecessor's.

**Fix.** The guard notes which files the wrapper has truncated or created, and the node treats those like the file of a plain `tee`.

**Test.** `recreated_filter_log_fails_job`.

**Open.**

- `removed_filter_log_repeats_output`. Completing a hidden removal after the restore would delete another rank's results at the wrapper's next append.
- `unrelated_filter_log_fails_job`. Reporting only a file that has grown would miss a filter that buffers.
- `removed_redirection_loses_rank` precedes the guard. No fix was tried.

The changes behind the first two stay, because the bugs that they fixed lost data with status 0.
