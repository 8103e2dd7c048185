# Nothing requeued a job whose batch script had failed with its machine

Findings: `slurm_batch_host_fails`, `slurm_batch_host_shuts_down`. Found by the tester of the open leads, a model.

## Symptom

The job stayed `RUNNING` without output until its time limit.

## Cause

With `--no-kill`, which the other machines need, Slurm only removes the machine and its batch step.

## Fix

Watchdog steps on two other machines read a heartbeat from the batch script, and requeue the job after 30 s
without one. In an orderly shutdown of that machine each `srun` cancels its step, so the script itself requeues the
job when it gets `SIGTERM` or `SIGHUP` while the job is running.

## Cost

Two more steps per job. The job resumes from its last snapshot, since the output after the failure is lost.

## Test

The two scripts, with Slurm 22.05.
