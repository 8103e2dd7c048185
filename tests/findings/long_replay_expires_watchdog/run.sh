#!/bin/bash
# Node 1 crashes after 12 s of computation, in a program that calls alarm(8) in each step. `run.sh control` has no crash.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
job_timeout_seconds=150 start_job job.log --nodes 3 -- ./program
wait_until 100 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: the job did not reach the failure step"; }
[[ $mode == control ]] || kill_node 1
wait_for_job
cat job.log
((job_status == 0)) && finish_test 0 "PASS: the job survived the failure"
finish_test 1 "BUG: status $job_status after one crash"
