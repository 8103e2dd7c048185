# A second submission damaged the running job

Finding: `second_submission_damages_running_job`. Found by the tester of the operator's tools (a model).

**Symptom.** The first job's input ended early, its output stopped, and it was requeued after its success.

**Cause.** `job.sbatch` rewrote `input` and removed the reports before the nodes found the directory in use.

**Fix.** Each job adds a mark to `STATE_DIRECTORY/jobs`, and then exits if `squeue` lists the job of another mark. `input` is replaced by a rename.

**Cost.** One `squeue` call for each earlier job.

**Test.** The script.
