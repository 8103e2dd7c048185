#!/bin/bash
# Node 1 crashes after a second thread of its rank has freed a heap block and passed a barrier.
# With `run.sh control` that thread frees nothing.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
start_job job.log --nodes 3 -- ./program "$mode"
wait_until 30 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
kill_node 1
touch stop
wait_for_job
cat job.log
((job_status == 0)) && grep -q "restart count [1-9]" job.log || finish_test 1 "BUG: status $job_status, or no restart"
finish_test 0 "PASS: rank 1 has continued"
