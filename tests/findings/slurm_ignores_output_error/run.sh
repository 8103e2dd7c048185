#!/bin/bash
# Under job.sbatch, the workers run as `./program | tee -a log`, and node 0 crashes. The node that continues rank 0 finds that
# the log repeats lines, and exits with 1. The control omits the crash.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/counter_steps.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(sbatch --parsable --nodes=3 --time=60 --output=job.log "$batch_script" sh -c './program | tee -a log.$TIDEMARK_RANK')
wait_until 60 grep 'step 30' log.0 || finish_test 2 "NOT REACHED: the job does not run"
if [[ $mode != control ]]; then
  kill -KILL -- "-$(cat "tidemark-$job/run/node-0.pid")"
  wait_until 60 grep 'evicted node 0' job.log || finish_test 2 "NOT REACHED: no recovery"
fi
touch continue
get_final_state() { scontrol show job "$job" | grep -o 'JobState=\(COMPLETED\|FAILED\)'; }
wait_until 100 get_final_state || finish_test 2 "NOT REACHED: the job has not ended"
cat job.log
repeated_count=$(sort log.0 | uniq --repeated | wc -l)
[[ $(get_final_state) == *COMPLETED ]]; job_status=$?
(((job_status == 0) == (repeated_count == 0))) || finish_test 1 "BUG: $(get_final_state) with $repeated_count repeated lines"
finish_test 0 "PASS: $(get_final_state) with $repeated_count repeated lines"
