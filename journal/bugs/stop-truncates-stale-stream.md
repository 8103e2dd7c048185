# A stop truncated the stored output of a rank that had restarted or moved

Finding: `stop_truncates_output_of_restarted_rank`, by the tester of the core and its locks (a model), from a recorded workload. A regression of the change that passes incomplete lines to the resumed job.

- **Symptom.** A stop cut `rank-R.out` back to its size at an earlier snapshot. The nodes exited with 75, and the resumed job with 0.
- **Cause.** A node kept the cut of each stream that it had ever written, and took all of them for those of the stop. All incarnations of a rank share one file.
- **Fix.** A node forgets its cuts when a snapshot begins, and when it is evicted.
- **Rejected.** Looking for a successor in the other nodes' indexes, which would read each of them for each stream.
- **Test.** The finding.
