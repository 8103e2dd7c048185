# A restart repeated the lines of a filter that adds times

Finding: `filter_with_times_repeats_lines`. A developer, a model, found it.

**Symptom.** Under `./solver | ts`, a crash repeated up to 8 KiB of lines with status 0, and gave status 1 after more output.

**Cause.** The launcher compared the repetition byte by byte, and took the first difference for the start of new output.

**Fix.** The node announces that a filter gets all of its input again. The launcher then counts all digits as equal, provided that a hash of the whole
earlier stream agrees, which excludes a shift by whole lines. If the comparison fails and a line recurs with other numbers, the job exits with 1.

**Second fix** (`filter_with_wider_numbers_repeats_lines`, `filter_with_other_letters_exits_with_0`). The launcher measures a repetition in tokens, for which a run of digits
is one and a space is none. If the hashes agree at the end of the earlier stream, it adopts the repetition's offsets. Otherwise it compares bytes as before, and a new line
that begins or ends like a mismatched one gives status 1. Numbers must be equal if the program's standard error has bypassed the filter into the same stream.

**Remaining** (`filter_with_variable_width_repeats_lines`). Other letters still repeat lines: dropping by line count would lose those of a filter that prints by time. If only the
program was killed, digits must match: the old filter may have printed a summary, as `wc -l` does, which must not hide the final one. Without a launcher, the log has only offsets.
Beside a background command nothing is concluded, because its own lines recur with other numbers.

**Cost.** The launcher hashes each byte of output, and keeps up to 8 KiB more per stream.

**Tests.** The finding's script, and cases of `StreamMergerTest`.
