# job.sbatch truncated its output under POSIXLY_CORRECT

Finding: `slurm_posix_mode_truncates_output`, by the tester of the clients' fixes (a model).

- **Symptom.** The output of earlier runs was lost, the nodes overwrote each other's lines, and a finished job exited with 1.
- **Cause.** With that variable, [the sed that copies the output](bug-slurm-output-to-full-disk.md) opens `/dev/stdout` as an ordinary file.
  The exit status is older: bash then forgets a process's status after the first `wait`.
- **Fix.** The script unsets the variable, and passes it only to the nodes and their programs.
- **Test.** The finding's script.
