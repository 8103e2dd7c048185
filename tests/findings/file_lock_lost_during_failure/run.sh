#!/bin/bash
# Node 1 crashes while rank 1 holds a flock for which the other ranks wait. `run.sh control` has no crash.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
start_job job.log --nodes 3 -- ./program
wait_until 25 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: rank 1 did not take the flock"; }
sleep 0.8
[[ $mode == control ]] || kill_node 1
wait_for_job
cat job.log
((job_status == 0)) && [[ $(<counter.txt) == 3 ]] && finish_test 0 "PASS: the counter is 3"
((job_status == 1)) && grep -q "is unverified" job.log && finish_test 0 "PASS: the job is unverified"
finish_test 1 "BUG: status $job_status, and the counter is $(<counter.txt) instead of 3"
