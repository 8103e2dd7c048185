#!/bin/bash
# A thread with a stack of 16 KiB writes to a local file. No node fails.
# `run.sh control` gives it 64 KiB.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread -Wl,-z,now "$source_directory/program.c" -o program

argument=16384
[ "$mode" = control ] && argument=65536
start_job job.log --nodes 2 --workers 1 -- ./program $argument
wait_for_job
cat job.log
[ $job_status = 0 ] || finish_test 1 "BUG: an undisturbed job ended with status $job_status"
finish_test 0 "PASS: the job has finished"
