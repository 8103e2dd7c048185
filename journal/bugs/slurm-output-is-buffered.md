# job.sbatch buffered the standard output

Found by the tester of the clients' fixes (a model), as a regression of [the fix of write errors](slurm-output-to-full-disk.md).

- **Symptom.** A program's first lines did not appear while the job ran.
- **Cause.** sed's command `w` flushes each line of every file except `/dev/stdout`.
- **Fix.** `sed -u`, which flushes each line, reports a write error and adds no newline. `grep` and `cut` add a last newline.
- **Cost.** It reads single bytes, and copied 2.4 MB/s on a busy machine. Each node has its own sed.
- **Test.** Nine fixed scripts that wait for a first line failed, such as `slurm_job_array` and `slurm_batch_host_fails`.
