# A job that a requeued job has submitted is never requeued

Finding: `slurm_inherited_restart_count`, by a tester of fixes (a model). It was a regression of the
[watchdog's fix](watchdog-requeues-healthy-job.md), and was never released.

- **Symptom.** A job that has been requeued submits `job.sbatch`, as in a chain of simulations. At its time limit, the new job
  exits with 1, without a message or a requeue.
- **Cause.** Slurm sets `SLURM_RESTART_COUNT` only after a requeue, so the first run inherits the submitter's value.
  `exit_unless_running` compared that with the job's own count, and took the run for an outdated one.
- **Fix.** The script unsets the variable if the controller reports no restart.
- **Remaining.** If the controller does not answer that one query, the inherited value stays (from reading).
