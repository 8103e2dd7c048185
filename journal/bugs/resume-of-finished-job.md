# A resume discarded a finished job's results

It had no script. Found by the tester of the operator's tools (a model).

**Symptom.** A second resume, as from a chain of dependent batch jobs, rolled the results back to the last snapshot without a warning.

**Cause.** Nothing recorded a job's end.

**Fix.** Each node adds the file `finished` to the journal. A rollback that would change a file refuses until the user removes it. A requeued `job.sbatch` that finds the reports
of a success only prints the remaining output.

**Cost.** One `fsync` on each node at the end.

**Test.** `test_finished_job_keeps_its_results` in `tests/resume`.
