# A requeue before the first snapshot ran the program twice

Finding: `slurm_requeue_without_snapshot_repeats_outputs`. Found by the tester of the operator's tools (a model).

**Symptom.** An appended file had the first steps twice, and the job completed with 0.

**Cause.** Without a manifest, `job.sbatch` started in `main`. The first snapshot came after 30 minutes.

**Fix.** A rank marks its journal before its first change of a file without a snapshot. The script requests a snapshot at that mark, or after a minute, and refuses to
start if it finds a mark and no manifest. The plan was a first snapshot in every job with an interval. That would have made `tidemark run` refuse the second run of
any short job.

That missed the changes of a wrapper, and those of a setup that had not ended (`slurm_second_start_repeats_wrapper_output`, from reading). Both already wait for a
`SetupEffectRequest`, so the node now creates the file in `TIDEMARK_SETUP_MARK`, which the script names, before it passes that request on. A mark in the undo journal was rejected: every
job with a snapshot directory would have waited for it, and a restartable program has no journal. The node's mark replaces the one that `tdm_init_worker` made for the setup.

**Cost.** One snapshot, undo records from then on, and one mark for each rank that changes a file earlier. A job with a wrapper, with Python or with a setup that prints
is no longer started again if it is requeued before its first snapshot, even if it has changed no file.

**Test.** The script, `slurm_second_start_is_refused` and `slurm_second_start_repeats_wrapper_output`.
