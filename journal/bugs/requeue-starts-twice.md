# A requeue before the first snapshot ran the program twice

Finding: `slurm_requeue_without_snapshot_repeats_outputs`. Found by the tester of the operator's tools (a model).

**Symptom.** An appended file had the first steps twice, and the job completed with 0.

**Cause.** Without a manifest, `job.sbatch` started in `main`. The first snapshot came after 30 minutes.

**Fix.** A rank marks its journal before its first change of a file without a snapshot. The script requests a snapshot at that mark, or after a minute, and refuses to
start if it finds a mark and no manifest. The plan was a first snapshot in every job with an interval. That would have made `tidemark run` refuse the second run of
any short job.

**Limit.** A rank marks the changes of its setup only in `tdm_init_worker`, and those of a wrapper not at all: `slurm_second_start_repeats_wrapper_output` is open.

**Cost.** One snapshot, undo records from then on, and one mark for each rank that changes a file earlier.

**Test.** The script, and `slurm_second_start_is_refused`.
