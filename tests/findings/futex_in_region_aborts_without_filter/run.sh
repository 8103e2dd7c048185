#!/bin/bash
# No fault. A thread waits on a semaphore in a region under --restart phases. The control uses --restart auto.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
start_job job.log --nodes 2 --restart "$([[ $mode == control ]] && echo auto || echo phases)" -- ./program
wait_for_job
cat job.log
((job_status == 0)) && grep -qx 'RESULT 200' job.log && finish_test 0 "PASS: the wait has continued"
finish_test 1 "BUG: the job ended with status $job_status"
