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

**Second fix** (`repeated_setup_append_exits_with_0`). The successor alone cannot detect the repetition: with two ranks, one line in a log is either its predecessor's or the
other rank's. So each process reports the size of the first 64 files that it opens with `O_APPEND`, through a pipe of its node, and in `tdm_init_worker` which of them it may have written.
The launcher names a file that has grown between the opens of two runs of one setup, and exits with 1. That costs two descriptors per worker in the node.

It misses the report of a node that fails within a round trip of the open, and Fortran's appends, which seek instead. It is wrong if the predecessor had opened a shared
log but not yet flushed its line, another process has appended since, and the successor writes or closes before `tdm_init_worker`. Truncating the file instead would delete other ranks' lines.
The tester of the fix, a model, showed that case (`shared_setup_log_fails_job`). The check stays, because such a job finishes with exact files, whereas the repetition was silent.
Its message now says "may have". Proof would need a report at each write, and those of a stream are inside the C library.
