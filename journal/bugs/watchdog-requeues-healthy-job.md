# A watchdog that was cut off requeued a healthy job

The tester of the operator's tools, a model, found it (`slurm_outage_requeues_healthy_job`). A machine with a watchdog of
`job.sbatch` lost its network for 36 s. The job continued without it, and was requeued when the machine returned.

**Cause.** The watchdog took 30 s without a heartbeat for the failure of the batch script, also if its own outage had stopped them.

**Fix.** It then waits for the controller, and starts a step on the batch script's machine that looks for the script's process.
It requeues only if that step fails and the controller still answers. Reading the heartbeat again would not suffice, because TCP
retransmits late after an outage.

One probe did not suffice: the finding showed again in 1 of 7 runs on a busy machine, probably because the controller was reachable
before the script's machine. A second probe now follows after 10 s. A later tester of the same part, a model, showed that a
watchdog which returns after a requeue requeues the next run (`slurm_stale_watchdog_requeues_next_run`), so it also compares the restart count.

**Tests.** The findings, and `slurm_batch_host_fails` for the opposite case. Single runs also covered an outage of 70 s, and a
batch script's machine that stays cut off.

**Cost.** If the batch script's machine drops packets, the requeue comes up to 54 s later.
