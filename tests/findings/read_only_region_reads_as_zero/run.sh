#!/bin/bash
# Runs a job without any fault. program.c has the trigger. The job may refuse mprotect, or fail with a message.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
build_program "$source_directory/program.c"
start_launcher 50 -- ./program "$mode"
wait_for_launcher
[[ $job_status == 0 && $result == 196608 ]] && finish_test 0 "PASS: the job has the expected result"
[[ $job_status == 1 ]] && grep -q mprotect output && finish_test 0 "PASS: the job has refused mprotect"
finish_test 1 "BUG: without a fault, the job has status $job_status and the result '$result'; expected 0 and '196608'"
