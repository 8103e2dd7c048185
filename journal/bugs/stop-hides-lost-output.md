# A stop or a fallback discards the launcher's write error

Finding: `stop_or_fallback_hides_lost_output`, by the tester of the operator's tools (a model).

- **Symptom.** The output's disk was full for 3 s. The job stopped or fell back, and finally exited with 0 without those lines.
- **Cause.** The launcher turned only the status 0 into 1, and only that of its last attempt. The nodes never learned of the error.
- **Fix.** The launcher reports lost output to all nodes, which mark their ranks. It acknowledges a [cut](../decisions/snapshot-cut.md) only after
  it has written and synced the earlier text, and the manifest has each rank's mark as of its cut. It also keeps the error across attempts, and exits
  with 1 at a stop, because a program without images makes no cut.
- **Cost.** A blocked reader of the launcher's output now stalls the ranks at a snapshot, and not only after 64 MiB.
