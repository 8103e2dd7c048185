# `job.sbatch` did not resume from a linked snapshot directory

Finding: `slurm_linked_snapshots_not_resumed`. Found by the tester of the operator's tools, a model.

- **Symptom.** The requeued job refused its own snapshots.
- **Cause.** `find` did not follow the symbolic link, so the script omitted `--resume`.
- **Fix.** `find -H`.
- **Test.** The finding.
