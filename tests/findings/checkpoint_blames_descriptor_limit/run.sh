#!/bin/bash
# A second thread starts subprocesses while its rank commits. There is no fault.
# In `run.sh control` the initial thread starts them.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

start_job job.log --nodes 3 -- ./program "$mode"
wait_for_job
grep 'no free descriptor' job.log && finish_test 1 "BUG: the job blames ulimit -n, which is $(ulimit -n)"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with status $job_status"
finish_test 0 "PASS: the job names only true causes"
