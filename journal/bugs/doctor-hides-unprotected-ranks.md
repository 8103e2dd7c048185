# Doctor hid that no rank was protected

**Found by** the tester of the operator's tools, a model.

**Cause.** `tidemark doctor` shows only errors, and "rank N is not protected" was a warning.

**Fix.** In the trial job it is an error message. At first the exit status stayed 0, because the job would run. That contradicted the line
"the job survives the loss of any one host", so the trial job now ends with 1.

**Test.** `doctor_misses_unprotected_ranks`. Its first trigger, a file system without `O_TMPFILE`, no longer unprotects a rank, so it passed without this fix.
It now makes the checkpoint directory read-only, and fails on the earlier release. **Cost.** None.
