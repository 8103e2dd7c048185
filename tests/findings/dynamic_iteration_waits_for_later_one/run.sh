#!/bin/bash
# No fault. The first iteration of a dynamic OpenMP loop waits for the third. The control passes --openmp native.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -fopenmp "$source_directory/program.c" -o program
options=()
[[ $mode == control ]] && options=(--openmp native)
job_timeout_seconds=25 start_job job.log --nodes 2 --workers 1 "${options[@]}" -- ./program
wait_for_job
cat job.log
((job_status == 0)) && finish_test 0 "PASS: the loop has ended"
((job_status == 124)) && grep -qx started job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the rank hangs in the loop"
