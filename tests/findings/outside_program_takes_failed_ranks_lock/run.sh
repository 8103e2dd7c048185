#!/bin/bash
# Node 1 crashes while rank 1 holds a flock for which a program outside the job waits. Both increment a counter. The control has no crash.
source "$(dirname "$0")/../support/common.sh"
require_commands flock
build_program "$source_directory/program.c"
echo 0 >counter
export CONTINUE_PATH=$PWD/continue
start_job job.log --nodes 3 -- ./program
wait_until 40 grep -qx ready job.log || { cat job.log; finish_test 2 "NOT REACHED: rank 1 has not taken the flock"; }
flock counter sh -c 'echo $(($(cat counter) + 1)) 1<>counter' &
outside_id=$!
wait_until 20 grep -q -- "-> FLOCK.* $outside_id " /proc/locks || finish_test 2 "NOT REACHED: flock does not wait"
[[ $mode == control ]] || { kill_node 1 && wait $outside_id; }
touch continue
wait_for_job
wait $outside_id
cat job.log
((job_status == 0)) && [[ $(<counter) == 2 ]] && finish_test 0 "PASS: the counter is 2"
((job_status == 1)) && grep -q "is unverified" job.log && finish_test 0 "PASS: the job is unverified"
finish_test 1 "BUG: status $job_status, and the counter is $(<counter) instead of 2"
