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

**Remaining.**

- `buffered_filter_after_subprocess`: the transcript lacks a subprocess's output, so it is abandoned then, and at 64 MiB. Failing
  such jobs would break those whose filters do not buffer, which the node cannot tell from outside.
- `appending_filter_repeats_output`: `tee -a` now repeats all earlier lines, instead of those since the checkpoint. The filter's
  writes are not logged, and the loss under `tee` was worse.
- `wrapper_background_output_repeats_lines`: bytes that no replay repeats shift the offsets. A pipe for the program alone would
  avoid that, but would repeat the wrapper's own last lines.

**Cost.** Up to 64 MiB of private memory and checkpoint per filtered rank, and the filter's time for them in a restart. A filter that
adds times can now give status 1 after a restart.

**Tests.** The findings' scripts, and `StreamMergerTest.RepetitionAtOtherOffsetsIsADivergence`.
