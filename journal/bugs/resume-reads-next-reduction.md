# A rank that resumes in `main` inside a split barrier reads the wrong barrier's reduction

Findings: `resumable_position_reads_next_reduction` and `tiled_resume_reads_next_reduction`, by the tester of the clients and connectors (a model).

- **Symptom.** The first step after a resume used the next step's time step: 781 instead of 780, with status 0.
- **Cause.** Only a `TDM_RESTARTABLE` rank marked its arrival in its position, although `TDM_RESUMABLE` starts in `main` too. With another worker
  count, the internal barriers of the new tiling raised the count with which the mark was compared, and dropped the previous barrier's results.
- **Fix.** Both kinds of rank mark their arrivals. An internal barrier carries all results and the number of the program's last barrier, and
  `SplitBarrierTracker` does not see it.
- **Rejected.** Storing counts without the internal barriers, as the tester suggested: the marks in older snapshots would no longer match.
  Checking the phases of a `TDM_RESUMABLE` program: the manual requires them only of a restartable one, so correct programs would fail.
