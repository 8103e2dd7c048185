# A finished Slurm job waited for a lost machine

Finding: `slurm_finished_job_waits_for_lost_machine`. Found by the tester of the operator's tools, a model.

- **Symptom.** After a power loss, the job kept its allocation although the program had finished.
- **Cause.** `job.sbatch` waited for every `srun`, and that of a silent machine never exits.
- **Fix.** Once a node has reported, the script does not wait for machines that Slurm has marked as down. After a success it waits
  at most a minute for any. A report of a failure alone does not suffice, since one node may end while the job continues.
- **Test.** The finding. It covers neither a failed run nor the one-minute timeout.
