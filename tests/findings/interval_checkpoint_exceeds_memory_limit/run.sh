#!/bin/bash
# A rank with sparse uncommitted writes prints a line after an event. There is no fault. The control omits the line.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
[[ $mode == control ]] && scenario=silent || scenario=printing
start_job job.log --nodes 3 --memory-limit 460M -- ./program $scenario
wait_for_job
cut -c 1-250 job.log
((job_status == 0)) || finish_test 1 "BUG: the job has exit status $job_status"
finish_test 0 "PASS: the job has succeeded"
