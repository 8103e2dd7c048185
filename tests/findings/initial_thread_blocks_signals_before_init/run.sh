#!/bin/bash
# The initial thread blocks signals for a thread that awaits them. The control leaves SIGSYS unblocked.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

start_job output --nodes 2 -- ./program "$mode"
wait_for_job
cat output
[ "$job_status" = 0 ] || finish_test 1 "BUG: a healthy job ended with status $job_status"
finish_test 0 "PASS: the job finished"
