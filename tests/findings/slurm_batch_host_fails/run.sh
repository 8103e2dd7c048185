#!/bin/bash
# Runs the installed job.sbatch on three of four nodes of a private Slurm. All processes of the
# machine that runs the batch script are killed, and Slurm marks it as down. `run.sh control` does
# that to the third machine.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
start_batch_job
# Children first: the death of the batch script would wake a stopped srun with SIGHUP, and let it cancel its step.
mapfile -t host_process_ids < <(printf '%s\n' "${host_process_ids[@]}" | sort -rn)
{ kill -STOP "${host_process_ids[@]}"; kill -KILL "${host_process_ids[@]}"; } 2>/dev/null
check_job_after_host_failure
