# A requeue started a program twice after an unfinished first snapshot

Finding: `slurm_requeue_during_first_snapshot_repeats_appends`, by the tester of the operator's tools (a model).

- **Symptom.** The first snapshot had begun and failed, the program had then appended to a file, and Slurm requeued the job. It completed with the row twice.
- **Cause.** Once a snapshot has begun, a rank writes undo records instead of a mark, and `job.sbatch` looked only for marks.
- **Fix.** It looks for both, and ends with 1, as the manual says.
- **Test.** The finding.
