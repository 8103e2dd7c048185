#!/bin/bash
# Under job.sbatch, the job survives the crash of node 2, and its program later exits with 3. The control omits the crash.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/restartable_steps.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(sbatch --parsable --nodes=3 --time=60 --output=job.log "$batch_script" sh -c './program && exit 3')
wait_until 60 grep starting job.log || finish_test 2 "NOT REACHED: the job does not run"
if [[ $mode != control ]]; then
  kill -KILL -- "-$(cat "tidemark-$job/run/node-2.pid")"
  wait_until 60 grep 'copies are complete' job.log || finish_test 2 "NOT REACHED: no recovery"
fi
touch stop
get_final_state() { scontrol show job "$job" | grep -o 'JobState=\(COMPLETED\|FAILED\|PENDING\)'; }
wait_until 100 get_final_state || finish_test 2 "NOT REACHED: the run has not ended"
cat job.log
[[ $(get_final_state) == *FAILED ]] || finish_test 1 "BUG: the program has failed, but $(get_final_state)"
finish_test 0 "PASS: the job has failed"
