# A resume in main dropped a carried output

**Found by** the tester of sizes and host files (a model), in the new [copies](../decisions/copies-of-local-outputs.md). A rank of a `TDM_RESUMABLE` program had left a failed host with a copy of its output.
The job was stopped and resumed, and ended with 0 and without the file.

**Cause.** The copy suppressed the unverified mark, and a snapshot without images has no copy.

**Fix.** If the program has restart code and the job a snapshot directory, a copy does not suppress the mark, which snapshots keep. Creating the file after the replay was rejected again, because a rank of the new host could read it.

**Cost.** Such a job ends with 1 after that host's loss even if it is never resumed, as before the copies.

**Open,** as before the copies. In a common directory and under `--restart phases`, the mark waits for the exit, because the rank may replace the file. A snapshot before the first commit after the replay lacks it too.

**Test.** `carried_output_is_lost_at_stop`.
