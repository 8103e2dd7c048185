# `job.sbatch` ignored damaged output

The tester of the operator's tools, a model, found it.

**Symptom and cause.** A node reported repeated lines and exited with 1, but Slurm recorded `COMPLETED`. The script skipped each node whose status was not 0, as it must for a failed machine.

**Fix.** Such a node's report has `output_error`, for which the script exits with 1.

**Test.** `slurm_ignores_output_error`.
