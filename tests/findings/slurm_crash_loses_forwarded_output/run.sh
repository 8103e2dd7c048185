#!/bin/bash
# Under job.sbatch, rank 1 prints faster than the job's output is written, and its machine crashes. In the control only
# its node crashes, so that Slurm still delivers what it has buffered.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$source_directory/program.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
# The pipe stands for a slow file system.
mkfifo pipe
{ wait_until 200 test -e continue; cat >output; } <pipe &
job=$(sbatch --parsable --nodes=3 --time=60 --output=pipe --error=job.log "$batch_script" ./program)
run_directory=tidemark-$job/run
barrier_count=0
has_job_stalled() {
  local previous_count=$barrier_count
  sleep 5
  barrier_count=$(tidemark status --run-directory "$run_directory" | sed -n 's/^progress: \([0-9]*\) .*/\1/p')
  ((barrier_count >= 2 && barrier_count == previous_count))
}
wait_until 60 has_job_stalled || finish_test 2 "NOT REACHED: the job has not waited for the reader"
get_parent_id() { awk '/^PPid/ { print $2 }' "/proc/$1/status"; }
node_id=$(<"$run_directory/node-1.pid")
task_id=$(get_parent_id "$node_id")
step_ids=("$(get_parent_id "$task_id")" "$task_id")
[[ $mode == control ]] && step_ids=()
kill -KILL -- "-$node_id" "${step_ids[@]}" || finish_test 2 "NOT REACHED: node 1 has ended"
touch continue
get_final_state() { scontrol show job "$job" | grep -o 'JobState=\(COMPLETED\|FAILED\)'; }
wait_until 200 get_final_state || finish_test 2 "NOT REACHED: the job has not ended"
cat job.log
sed -n 's/.*line \([0-9]*\) .*/\1/p' output | sort -nu >numbers
result="$(get_final_state) with $(wc -l <numbers) of $(tail -1 numbers) lines"
[[ $result == *COMPLETED* && $(wc -l <numbers) != "$(tail -1 numbers)" ]] && finish_test 1 "BUG: $result"
finish_test 0 "PASS: $result"
