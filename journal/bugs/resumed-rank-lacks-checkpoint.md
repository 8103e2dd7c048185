# A rank that resumes from a log with late outputs is unprotected for one step

Finding: `crash_after_resume_in_split_barrier_loses_rank`, by the fixer of the ranks' cuts (a model), with random stops and crashes. It is fixed.

- **Symptom.** A node crashes in the first step after a resume, and the job ends with `its first checkpoint is not complete`. Another resume works.
- **Cause.** The image's log ends with outputs that follow the arrival. The rank takes no regular checkpoint before it has repeated them, and none afterwards
  while it has uncommitted writes. The previous release has this for outputs before the barrier's release.
- **A regression, fixed.** The first version of the [cut](../decisions/snapshot-cut.md) extended it to all outputs inside the barrier, and 4 of 27 random
  jobs ended so. A rank with uncommitted writes now makes its cut before its first logged call after the release. Test:
  `test_output_after_release_leaves_resumed_rank_protected`.
- **Fix.** A rank that has no checkpoint since its resume takes an interval checkpoint before its first new output, or a commit checkpoint before its first commit.
  Both hold the uncommitted writes, and already precede any output or commit after an event, so neither the protocol nor the replay changes.
- **Guessed wrong.** This design was first rejected by reading, because `can_save_open_interval` requires a protected rank. That only means a recording log, which a resumed rank has.
- **Tests.** The finding, which also counts the lines and checks the rank's cell. A variant with 400 MiB of private memory and a release before the output
  lost the rank in the previous release, and passes (one run each, not in the tree).
- **Cost.** Such a rank waits for the backups of one interval checkpoint and of one commit checkpoint in its first step.
- **Limit.** A rank that can take no interval checkpoint, as with tiled arrays or over 1 GiB of private memory, is still unprotected from that output to its commit (from reading).
  Installing the image and its log as the shard's selected checkpoint would close that, and was not tried.
