#!/bin/bash
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 "$support_directory/grid_steps.c" -o steps
# The control writes the report to the same stream, but through a pipe.
run_job() { tidemark run --nodes 2 --report /dev/stdout -- ./steps 20 0 65536 </dev/null; }
echo "result of an earlier job" >job.log
if [[ ${1:-} == control ]]; then run_job | cat >>job.log; else run_job >>job.log; fi
exit_status=${PIPESTATUS[0]}
earlier_count=$(grep -c 'earlier job' job.log); step_count=$(grep -c '^STEP' job.log)
echo "status $exit_status; job.log has $earlier_count of 1 earlier lines and $step_count of 20 lines of the program"
((earlier_count == 1 && (step_count == 20 || exit_status != 0))) && finish_test 0 "PASS: no output was lost"
finish_test 1 "BUG: --report /dev/stdout erased the output"
