# A filter was killed with the last lines of a healthy job

Finding: `filter_killed_with_last_output`. The tester of the operator's tools, a model, found it.

**Symptom.** Under `exec > >(FILTER); ./program`, only the first of 2,000 lines arrived, with status 0.

**Cause.** A shell does not wait for a process substitution, and a rank counted as finished when its wrapper had exited.

**Fix.** The node records the pipes that the program has inherited for writing. It reports the rank's exit only when none of them
has a reader without a writer. The first version looked for writers only in the node's process group, and hung behind a background
`timeout`. The tester of this fix, a model, found that as `background_command_blocks_filter_exit`. The node now polls the pipe for `POLLHUP`.

**Remaining.** It does not wait if a background command of the wrapper keeps the pipe open, because that filter may never end.
That is `unawaited_filter_loses_last_output`. Waiting until the pipe is empty would miss the filter's own buffer, and killing the pipe's writers
could kill a second filter that has inherited it, so neither was built. A filter in another process group was missed too; the node now scans its session.

**Cost.** Such a rank's exit scans `/proc` every 100 ms until its filters have ended.

**Test.** The finding's script.
