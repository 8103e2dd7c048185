# The fallback took another job's later snapshot

Finding: `fallback_resumes_other_jobs_snapshot`. Found by the tester of the operator's tools (a model).

**Symptom.** A job that had branched from a base job's directory fell back to a later snapshot of the base job, and printed its result with status 0.

**Cause.** Each attempt took the newest manifest.

**Fix.** The nodes report the manifest that they have resumed. The next attempt takes only that one, or one that an earlier attempt has written.

**Cost.** None.

**Test.** The script.
