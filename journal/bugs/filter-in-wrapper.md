# A restart under a filter lost or repeated lines

Findings: `wrapper_with_buffered_filter`, found by the tester of the leads, and `filter_truncates_its_log`, found by a developer.
Both are models.

**Symptoms.** With `./solver | grep -v debug`, a restart dropped or repeated lines. With `./solver | tee log`, the log lost all lines
before the last checkpoint. The status was 0.

**Cause.** The node numbers the bytes that leave the filter, while the replay began at the program's position. The filter's state is
in no checkpoint.

**Fix.** The library keeps a transcript of what the program writes to a filter, and a restored process writes all of it to the new
one. The checkpoint has the stream's offset at the transcript's start, so the launcher drops the repetition. If the repetition
differs at the first bytes that the launcher can compare, it may have dropped new lines. It then says so, and exits with 1.

**Second fix** (`buffered_filter_after_subprocess`, `filter_loss_exits_with_0`). Every subprocess had ended the transcript, and the job
only warned. Now inotify watches the filter's pipe before `tdm_init_worker`, and from a `clone` to the program's next own transfer or
checkpoint. A subprocess that has not printed leaves the transcript complete. After a real gap, the launcher requires that the new
filter's output overlaps and matches the old one, which shows that nothing was buffered at the checkpoint. The node finds the filters'
files in `/proc`. Each loss or repetition is named and gives status 1, and such ranks are not moved.

That costs about 13 ms per subprocess under a filter, to close the inotify instance. A filter that has lost nothing also gives status 1
after a gap if it has printed nothing since the checkpoint, or under `tidemark node`.

**Remaining.**

- `filter_lacks_unlogged_output`: inotify has no bytes. A relay between the program and its filter would have them, but could reorder
  them with the wrapper's own lines.
- `appending_filter_repeats_output`: `tee -a` repeats all earlier lines. Nothing records how much the first filter had written, and
  the file does not show it if several ranks append to it. A filter that opens its file for each line is not even reported.
- `filter_loses_output_before_init` is the first case for the setup's output. A relay process from the library's constructor to
  `tdm_init_worker` could capture that, if the node also noted the stream's offset at the constructor. It was not built.
- A repetition with other bytes: see bug-filter-adds-times.md.

**Cost.** Up to 64 MiB of private memory and checkpoint per filtered rank, and the filter's time for them in a restart. A filter that
adds times can now give status 1 after a restart.

**Tests.** The findings' scripts, and `StreamMergerTest.RepetitionAtOtherOffsetsIsADivergence`.
