#!/bin/bash
# Runs a job without any fault. program.c has the trigger.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
start_launcher 50 -- ./program "$mode"
wait_for_launcher
[[ $job_status == 0 && $result == 630 ]] && finish_test 0 "PASS: the job has the expected result"
finish_test 1 "BUG: without a fault, the job has status $job_status and the result '$result'; expected 0 and '630'"
