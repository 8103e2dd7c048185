#!/bin/bash
# A `single nowait` block polls for the result of a later one. The node of rank 1 is killed before that rank's next commit.
# In the control, the first block does not poll.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -fopenmp "$source_directory/program.c" -o program
export CONTINUE_PATH=$PWD/continue
job_timeout_seconds=120 start_job job.log --nodes 3 -- ./program "$mode"
wait_until 60 grep -qx ready job.log || { cat job.log; finish_test 2 "NOT REACHED: the first barrier has not ended"; }
# An output of rank 1 would take a checkpoint, so it cannot announce its region.
sleep 2
kill_node 1
touch continue
wait_until 45 grep -qx finished job.log
has_stalled=$?
wait_for_job
cat job.log
((job_status == 0 && has_stalled == 0)) && finish_test 0 "PASS: the rank has continued"
finish_test 1 "BUG: the job has stalled for over 45 s, and has ended with $job_status"
