# Under one srun, a machine that reboots ends the job

Finding: `reboot_under_one_srun_ends_job`. Found by the author of the Slurm support, a model. **Open.**

**Cause.** Slurm's `step_launch_notify_io_failure` aborts the step when the output connection of a machine is reset, also with `--no-kill`. The tasks then get `SIGKILL`.
A machine that only closes the connection, or stays silent, does not cause that.

**Why Tidemark cannot fix it.** The decision is made in the user's `srun`, from its own environment, and the connection belongs to `slurmstepd`. A node that escaped from its step
would evade the scheduler, and is killed with the step's cgroup at most sites.

**Tried.** Slurm's source skips the abort if `srun` has the variable `SLURM_PTY_PORT`. With it, the finding's job continued (one run; without it, it ended). That is no interface of Slurm, so
the manual only mentions it. `job.sbatch` has one step for each machine, and is not affected.
