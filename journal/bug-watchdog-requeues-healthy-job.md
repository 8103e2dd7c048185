# A watchdog that was cut off requeued a healthy job

The tester of the operator's tools, a model, found it (`slurm_outage_requeues_healthy_job`). A machine with a watchdog of
`job.sbatch` lost its network for 36 s. The job continued without it, and was requeued when the machine returned.

**Cause.** The watchdog took 30 s without a heartbeat for the failure of the batch script, also if its own outage had stopped them.

**Fix.** It then waits for the controller, and starts a step on the batch script's machine that looks for the script's process.
It requeues only if that step fails and the controller still answers. Reading the heartbeat again would not suffice, because TCP
retransmits late after an outage.

**Tests.** The finding, and `slurm_batch_host_fails` for the opposite case. Single runs also covered an outage of 70 s, and a
batch script's machine that stays cut off.

**Cost.** If the batch script's machine drops packets, the requeue comes up to 22 s later.
