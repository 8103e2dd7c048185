#!/bin/bash
# Under job.sbatch, the workers run as `./program | tee -a log`, and node 0 crashes. The result is then unverified, so the job
# must finish its computation and fail, without a requeue. The control omits the crash.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/counter_steps.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(sbatch --parsable --nodes=3 --time=60 --output=job.log "$batch_script" sh -c './program | tee -a log.$TIDEMARK_RANK')
wait_until 60 grep 'step 30' log.0 || finish_test 2 "NOT REACHED: the job does not run"
expected_state=COMPLETED
if [[ $mode != control ]]; then
  kill -KILL -- "-$(cat "tidemark-$job/run/node-0.pid")"
  wait_until 60 grep 'evicted node 0' job.log || finish_test 2 "NOT REACHED: no recovery"
  expected_state=FAILED
fi
touch continue
get_final_state() { scontrol show job "$job" | grep -o 'JobState=\(COMPLETED\|FAILED\|PENDING\)'; }
wait_until 100 get_final_state || finish_test 2 "NOT REACHED: the run has not ended"
grep -v '^step' job.log
[[ $(get_final_state) == *$expected_state ]] || finish_test 1 "BUG: $(get_final_state); expected $expected_state"
[[ $mode == control ]] || grep -q 'rank 0 is unverified' job.log || finish_test 1 "BUG: the job does not name the rank"
finish_test 0 "PASS: $(get_final_state)"
