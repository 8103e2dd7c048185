# The run after a large drain was refused as a lost job

**Found by** the tester of membership and the operator's tools, a model. Half of the nodes had been drained, and the job had finished with 0.

**Cause.** A drained node exited without the job's result, and so kept its marker of an unfinished job.

**Fix.** It removes the marker, because it holds no part of the job. The remaining nodes' markers still show a total loss.

**Test.** `rerun_after_drain_reports_lost_job`. **Cost.** None.
