#!/bin/bash
# Runs the installed job.sbatch on three of four nodes of a private Slurm. The machine of the batch
# script shuts down: its processes get SIGTERM and SIGHUP, and SIGKILL 5 s later. `run.sh control`
# does that to the third machine.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
start_batch_job
kill -TERM "${host_process_ids[@]}" 2>/dev/null
kill -HUP "${host_process_ids[@]}" 2>/dev/null
sleep 5
kill -KILL "${host_process_ids[@]}" 2>/dev/null
check_job_after_host_failure
