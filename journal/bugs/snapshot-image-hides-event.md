# A snapshot's image hid a subprocess from the next replay

Finding: `subprocess_before_snapshot_cut_loses_rank`, by the tester of snapshots and files (a model). It is fixed, and was never released.

- **Symptom.** A rank ran a subprocess inside a split barrier with a snapshot, and was killed before its next commit. Its replay diverged, and the job ended.
- **Cause.** A regression of [the image without shared pages](../decisions/snapshot-traffic.md). Saving any image restarts the call log and forgets the events before it. The replicas
  kept the earlier checkpoint, whose replay then met the gap in the log. The wrong guess was that this equals a checkpoint in transit, which a replay also passes; that state lasts only briefly.
- **Fix.** The cut omits the pages only if the rank has had no event of any kind since its last checkpoint, and needs no commit checkpoint.
- **Cost.** A rank with events, such as a second thread, pays for a regular checkpoint at each snapshot, as it did before.
