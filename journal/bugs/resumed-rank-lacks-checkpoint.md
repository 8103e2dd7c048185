# A rank that resumes from a log with late outputs is unprotected for one step

Finding: `crash_after_resume_in_split_barrier_loses_rank`, by the fixer of the ranks' cuts (a model), with random stops and crashes. It is open.

- **Symptom.** A node crashes in the first step after a resume, and the job ends with `its first checkpoint is not complete`. Another resume works.
- **Cause.** The image's log ends with outputs that follow the arrival. The rank takes no checkpoint before it has repeated them, and none afterwards
  while it has uncommitted writes. The previous release has this for outputs before the barrier's release.
- **A regression, fixed.** The first version of the [cut](../decisions/snapshot-cut.md) extended it to all outputs inside the barrier, and 4 of 27 random
  jobs ended so. A rank with uncommitted writes now makes its cut before its first logged call after the release. Test:
  `test_output_after_release_leaves_resumed_rank_protected`. The bug remains new for an output after the release that precedes the rank's first write.
- **Rejected, by reading.** An interval checkpoint before the first live output, which can hold uncommitted writes. `can_save_open_interval` requires a protected rank, and this one has neither a log nor a selected checkpoint.
- **Not tried.** Installing the image and its log as the shard's selected checkpoint, which would close it.
