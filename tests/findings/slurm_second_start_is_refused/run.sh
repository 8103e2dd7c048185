#!/bin/bash
# Under job.sbatch, a program or its wrapper appends to a file before the first barrier, so the job has no snapshot when it is requeued.
# In the control, the program only prints.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$source_directory/program.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
get_state() { scontrol --oneliner show job "$job" | grep -o 'JobState=[A-Z_]*' | cut -d= -f2; }
has_state() { get_state | grep -qx "$1"; }
try_start_job() { scontrol update JobId="$job" StartTime=now; has_state 'COMPLETED\|FAILED'; }
paths=(output setup wrapper)
[[ $mode != control ]] || paths=(none)

for path in "${paths[@]}"; do
  rm -f continue job.out
  command=(./program "$path")
  [[ $path != wrapper ]] || command=(sh -c '[ "$TIDEMARK_RANK" != 0 ] || echo header >>wrapper; exec ./program none')
  job=$(sbatch --parsable --nodes=3 --time=60 --output=job.out "$batch_script" "${command[@]}")
  wait_until 90 grep -q waiting job.out || { cat job.out; finish_test 2 "NOT REACHED: the job has not started"; }
  scontrol requeue "$job"
  wait_until 90 has_state PENDING || finish_test 2 "NOT REACHED: the job is $(get_state)"
  touch continue
  # Slurm fails a job that starts within a second of its requeue.
  sleep 3
  wait_until 100 try_start_job || { cat job.out; finish_test 2 "NOT REACHED: the job is $(get_state)"; }
  cut -c 1-200 job.out
  if [[ $mode == control ]]; then
    has_state COMPLETED || finish_test 1 "BUG: a job without an effect has not started again"
  else
    [[ $(<"$path") == header ]] || finish_test 1 "BUG: the job is $(get_state), and the file $path has $(xargs <"$path")"
    has_state FAILED && grep -q 'left no snapshot' job.out || finish_test 1 "BUG: the job names no cause"
  fi
done
finish_test 0 "PASS: the job is $(get_state)"
