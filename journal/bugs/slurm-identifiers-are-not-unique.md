# Slurm's identifiers were taken for unique

Findings: `slurm_reused_job_id_resumes_other_job` and `slurm_step_mixes_successive_jobs`, by the tester of the operator's tools (a model).

- **Symptom.** A job printed another job's result with status 0, or one of its ranks continued with another job's arguments.
- **Cause.** A recreated cluster repeats job IDs, and `job.sbatch` resumed whatever its default directory held. One step can run several
  jobs in turn, and all got the step's ID.
- **Fix.** A first run refuses snapshots in the default directory. The ID under `srun` also covers the command and directories, as it does elsewhere.
- **Cost.** Tasks whose arguments or directories differ need `--job-id`.
- **Tests.** The two scripts.
