#!/bin/bash
# Kills the node of rank 1 after it has claimed two parts of the heap in one interval. The rank then prints
# its restart count. With `run.sh control` it has claimed one part.
source "$(dirname "$0")/../support/common.sh"
allocation_count=3; [[ $mode == control ]] && allocation_count=2
build_program "$source_directory/program.c"
start_job job.log --nodes 3 --workers 3 -- ./program "$allocation_count"
wait_until 30 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
sleep 2
kill_node 1
sleep 0.5
grep -q RESULT job.log && finish_test 2 "NOT REACHED: the result preceded the kill"
wait_for_job
cat job.log
grep -q '^RESULT 1$' job.log ||
  finish_test 1 "BUG: the restart count is '$(sed -n 's/^RESULT //p' job.log)' instead of 1, with status $job_status"
finish_test 0 "PASS: the restart count is 1"
