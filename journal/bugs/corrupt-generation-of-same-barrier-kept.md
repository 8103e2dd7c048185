# A corrupt generation was kept instead of the intact one of the same barrier

A tester, a model, gave the lead. With `tidemark run`: a page of generation 2 is corrupt, so a job resumes from 1 and writes
barrier 2 again. The next job resumes from that and writes 3. The corrupt generation 2 remained, and the intact one was removed.

**Cause.** `select_kept_names` verifies only indexes, and among equal barriers takes the manifest with the higher checksum.

**Fix.** At the barrier from which a job has resumed, only the resumed generation is a candidate. The resume has verified its pages.

**Test.** `SnapshotStorage.GenerationOfTheSameBarrierDoesNotReplaceTheResumedOne`. The test
`SkippedGenerationDoesNotReplaceTheResumedOne` now also passes the resumed manifest's checksum, which is a new input.

**Cost.** None.
