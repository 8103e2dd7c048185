#!/bin/bash
# No fault. A rank passes invalid addresses as paths. The control has --restart phases.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program
options=()
[[ $mode == control ]] && options=(--restart phases)
start_job job.log --nodes 2 --workers 1 "${options[@]}" -- ./program
wait_for_job
cat job.log
((job_status == 0)) && finish_test 0 "PASS: the calls have failed with EFAULT"
((job_status == 139)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the rank has got SIGSEGV instead of EFAULT"
