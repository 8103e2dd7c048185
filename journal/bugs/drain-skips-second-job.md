# A drain skipped a job that had only some of the named hosts

**Found by** the tester of inputs, the flood application and installation, a model. The command exited with 0, and switching the hosts off lost the smaller job.

**Cause.** A job answered "invalid" at the first host that it lacked, and the command discarded such replies before it counted the jobs.

**Fix.** That reply says whether the job has any named node. Such a job counts, so the command asks for a `--run-directory`.

**Test.** `drain_ignores_second_job`. **Cost.** None.
