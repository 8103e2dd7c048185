#!/bin/bash
# Rank 0 reads its wrapper's pipe before it initializes, and its node is killed halfway. The control omits the kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/../wrapper_pipes_standard_input/program.c"
start_job job.log --nodes 3 -- sh -c 'seq 100000 | ./program peek'
wait_until 30 grep -q '^step 50' job.log || finish_test 2 "NOT REACHED: the job did not start"
[ "$mode" = control ] || kill_node 0
wait_for_job
grep -v '^step' job.log
grep -qx 'count 100000 sum 5000050000' job.log && ((job_status == 0)) ||
  finish_test 1 "BUG: a rank that counted as protected was lost, with status $job_status"
finish_test 0 "PASS: the rank continued"
