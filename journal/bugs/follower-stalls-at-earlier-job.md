# `tidemark output --follow` stays at an earlier job that has an error

Finding: `follower_stalls_at_deleted_job`, by the tester of the operator's tools (a model).

- **Symptom.** The user deleted a printed job's directory, and the follower never printed the next job. It exited with 1.
- **Cause.** It moved on only after it had finished the earlier job, and repeated that job's error at each poll.
- **Fix.** It keeps such a job in a list, follows the latest one, and tries again whenever it is idle. A deleted job leaves the list. Any other that
  remains at the end gives status 1.
- **Cost.** After a transient error, the end of an earlier job can follow the start of the next.
