# Two runs of one `tidemark node` line counted as one job

Finding: `rerun_resumes_earlier_runs_snapshot`. Found by the tester of the operator's tools (a model).

**Symptom.** A resume took the higher snapshot of an earlier run from a returning host's disk, and printed that run's result with status 0.

**Cause.** The lineage's ID was the checksum of the job key, which equal command lines share.

**Fix.** It is the random ID of the first membership record; see [the decision](../decisions/snapshot-lineage.md).

**Test.** The script.
