# The setup before tdm_init_worker was repeated

Findings: `setup_output_repeated`, and the open `kill_during_setup_before_init`. The tester of the clients, a model, found it.

**Symptom.** A node failed while its rank prepared its input. The banner and an appended line appeared twice.

**Cause.** Nothing is logged before `tdm_init_worker`, so such a rank starts afresh, with new streams.

**Fix.** A stream names the earliest start that no commit or logged output separates from its own. The launcher keeps hashes of a
stream's first 4,096 lines, and drops a line that such a predecessor had at the same index. Matching by byte offsets was rejected:
a setup need not be deterministic, and a shorter second run would lose later lines.

**Remaining.** An append is repeated, and the job says that it may be. The successor cannot know which writes its predecessor
made, unless calls are logged and replicated from the start of the process. A process that loads the library need not be the
rank's worker, so it cannot claim the rank's log before it calls `tdm_init_worker`. Under `tidemark node`, no process sees both
streams.

**Cost.** The launcher holds up to 32 KiB more per stream.

**Tests.** `setup_output_repeated`, and `StreamMergerTest.RepeatedSetupPrintsOnlyNewAndChangedLines`.
