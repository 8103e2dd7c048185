# `slurm_requeue_without_snapshot_repeats_outputs` could miss the requeue

In 2 of 20 runs under load, the script waited in vain for the state `PENDING`, while Slurm showed `RUNNING Restarts=1`. The next run had started as soon as the machine was marked as down, and was waiting for the
file that the script creates afterwards. The script now accepts that state too, and waits 3 s before it starts a pending job, like the other Slurm scripts. Its verdict is unchanged, and it then passed 42 of 42 runs, with that case among them.
