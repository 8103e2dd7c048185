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
# The ranks either wait for the reader, or are far ahead of it.
has_unread_output() {
  local previous_count=$barrier_count
  sleep 5
  barrier_count=$(tidemark status --run-directory "$run_directory" | sed -n 's/^progress: \([0-9]*\) .*/\1/p')
  ((barrier_count >= 20 || (barrier_count >= 2 && barrier_count == previous_count)))
}
wait_until 60 has_unread_output || finish_test 2 "NOT REACHED: the job has not printed"
get_parent_id() { awk '/^PPid/ { print $2 }' "/proc/$1/status"; }
node_id=$(<"$run_directory/node-1.pid")
step_ids=("$(get_parent_id "$node_id")")
until grep -qx slurmstepd "/proc/${step_ids[-1]}/comm"; do step_ids+=("$(get_parent_id "${step_ids[-1]}")"); done
[[ $mode == control ]] && step_ids=()
kill -KILL -- "-$node_id" "${step_ids[@]}" || finish_test 2 "NOT REACHED: node 1 has ended"
touch continue
get_final_state() { scontrol show job "$job" | grep -o 'JobState=\(COMPLETED\|FAILED\)'; }
wait_until 200 get_final_state || finish_test 2 "NOT REACHED: the job has not ended"
cat job.log
has_read_all_lines() { (($(wc -l <output) >= 200000)); }
wait_until 20 has_read_all_lines
result="$(get_final_state) with $(wc -l <output) of 200000 lines"
[[ $result == *COMPLETED* ]] && seq -f "line %.0f $(printf %090d 0)" 200000 | cmp - output || finish_test 1 "BUG: $result"
finish_test 0 "PASS: $result"
