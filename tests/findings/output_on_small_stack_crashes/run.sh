#!/bin/bash
# A coroutine with a stack of 20 KiB writes a line after an event. There is no fault. The control has 1 MiB.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
stack_size=20480
[[ $mode != control ]] || stack_size=1048576
start_job job.log --nodes 2 -- ./program $stack_size
wait_for_job
cat job.log
((job_status == 0)) || finish_test 1 "BUG: the job has exit status $job_status"
finish_test 0 "PASS: the job has succeeded"
