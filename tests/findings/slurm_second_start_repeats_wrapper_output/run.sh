#!/bin/bash
# Under job.sbatch, a wrapper appends to a file, and the job is requeued before its first snapshot. The control omits the requeue.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/counter_steps.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(sbatch --parsable --nodes=3 --time=60 --output=job.out "$batch_script" \
  sh -c 'echo header >>output.$TIDEMARK_RANK; exec ./program')
get_state() { scontrol --oneliner show job "$job" | grep -o 'JobState=[A-Z_]*' | cut -d= -f2; }
has_state() { get_state | grep -qx "$1"; }
try_start_job() { scontrol update JobId="$job" StartTime=now; has_state 'COMPLETED\|FAILED'; }
wait_until 50 grep -q step job.out || { cat job.out; finish_test 2 "NOT REACHED: the job has not started"; }
if [[ $mode != control ]]; then
  scontrol requeue "$job"
  wait_until 90 has_state PENDING || finish_test 2 "NOT REACHED: the job is $(get_state)"
  # Slurm fails a job that starts within a second of its requeue.
  sleep 3
fi
touch continue
wait_until 100 try_start_job || { cat job.out; finish_test 2 "NOT REACHED: the job is $(get_state)"; }
has_state FAILED || [[ $(<output.0) == header ]] || finish_test 1 "BUG: the job is COMPLETED, and its output is $(xargs <output.0)"
finish_test 0 "PASS: the job is $(get_state)"
