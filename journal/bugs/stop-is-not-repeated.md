# The batch script gave up after one failed stop

Finding: `slurm_stop_is_not_retried`. Found by the tester of a user's workflows (a model).

**Symptom.** A subprocess of 5 s at the time limit made the job fall back, and end unverified.

**Cause.** `job.sbatch` requeued whatever the status of `tidemark snapshot --stop`.

**Fix.** It repeats the stop, with delays from 1 to 16 s, for four fifths of its margin. It also resumes with the number of processes in the snapshot, whatever the number of machines.

**Cost.** A job that can never stop is requeued up to 8 minutes later.

**Test.** The script.
