# A resumed copy killed the ranks of the original job

Finding: `resumed_copy_kills_ranks_of_running_job`. Found by the tester of sites (a model).

**Symptom.** The ranks of the two jobs killed each other after each restart.

**Cause.** A restored rank kills the processes that have its token, to get their file locks. The token is in the image, so both jobs had it.

**Fix.** The mark has the present job's ID too.

**Cost.** None.

**Test.** The script, after [a change](../test-changes/resumed-copy-kills.md).
