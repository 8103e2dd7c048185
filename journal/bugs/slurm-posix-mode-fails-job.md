# job.sbatch failed a finished job under POSIXLY_CORRECT

Finding: `slurm_posix_mode_fails_job`, by the tester of the clients' fixes (a model).

- **Symptom.** A finished job exited with 1, and called its output incomplete.
- **Cause.** With that variable, bash forgets a process's status after the first `wait`. sed also opens `/dev/stdout` and `/dev/stderr` as ordinary files.
- **Fix.** The script unsets the variable, and passes it only to the nodes and their programs.
- **Test.** The finding's script.
