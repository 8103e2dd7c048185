#!/bin/bash
# Under job.sbatch, the members exit with 0, and only a node that has left knows that the result is unverified. The script writes
# that node's report, and the job must fail. The control omits the report.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/counter_steps.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(sbatch --parsable --nodes=3 --time=60 --output=job.log "$batch_script" ./program)
wait_until 60 grep 'step 30' job.log || finish_test 2 "NOT REACHED: the job does not run"
expected_state=COMPLETED
if [[ $mode != control ]]; then
  printf '{\n  "exit_status": 1,\n  "unverified": "a child of rank 1 has outlived it"\n}\n' >"tidemark-$job/run/report-3.json"
  expected_state=FAILED
fi
touch continue
get_final_state() { scontrol show job "$job" | grep -o 'JobState=\(COMPLETED\|FAILED\|PENDING\)'; }
wait_until 100 get_final_state || finish_test 2 "NOT REACHED: the run has not ended"
grep -v '^step' job.log
[[ $(get_final_state) == *$expected_state ]] || finish_test 1 "BUG: $(get_final_state); expected $expected_state"
finish_test 0 "PASS: $(get_final_state)"
