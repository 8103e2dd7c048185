# A snapshot takes a rank's log and its stream offsets at different times

Findings: `resume_garbles_output_of_split_barrier` and `stop_during_replay_repeats_output`, by the tester of recorded histories (a model).

- **Symptom.** A resumed job printed parts of lines and recomputed their values, or repeated all lines since a checkpoint, with status 0.
- **Cause.** The log's size was that of the release, and the offsets were those of the barrier's end. A rank that was replaying gave no
  offsets, so the node took those of its last checkpoint.
- **Fix.** The node takes both at the rank's [cut](../decisions/snapshot-cut.md), and a replaying rank makes that once it is live. The same wait
  covers stored output that a failed machine had not synced (from reading).
