#!/bin/bash
# slurmctld is down when job.sbatch gets the signal of its time limit, and returns afterwards.
# In the control it keeps running.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
start_batch_job
script_process_id=$(grep -lsx slurm_script /proc/[0-9]*/comm | cut -d/ -f3 | sort -n | head -1)
[[ $mode == control ]] || { kill "$(cat slurmctld.pid)"; sleep 2; }
kill -USR1 "$script_process_id"
wait_until 10 grep '^snapshot of barrier' job.out || finish_test 2 "NOT REACHED: the script took no snapshot"
if [[ $mode != control ]]; then
  wait_until 30 grep 'Unable to contact' job.out
  sleep 1
  slurmctld
fi
get_state() { scontrol --oneliner show job "$job" | grep -o 'JobState=[A-Z_]*\|Restarts=[0-9]*' | xargs; }
wait_until 90 eval "get_state | grep 'FAILED\|Restarts=1'"
cut -c 1-200 job.out
state=$(get_state)
[[ -n $state ]] || finish_test 2 "NOT REACHED: slurmctld has not returned"
[[ $state == *Restarts=1 ]] && finish_test 0 "PASS: the job was requeued"
finish_test 1 "BUG: the unfinished job was not requeued: $state"
