# The steps of job.sbatch inherited the export list of sbatch

Finding: `slurm_export_list_starts_no_node`, by the tester of the operator's tools (a model).

- **Symptom.** Under `sbatch --export=NAME=VALUE`, each step failed to execute `sh`.
- **Cause.** `srun` inherits the list through `SLURM_EXPORT_ENV`, so the steps had no `PATH`.
- **Fix.** The script sets that variable to `ALL`.
- **Test.** The script.
