#!/bin/bash
# Node 1 crashes, and its ranks 2 and 3 move to the spare while they wait.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
job_timeout_seconds=120 start_job job.log --nodes 3 --spares 1 --workers 6 -- ./program
wait_until 30 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
sleep 0.5
kill_node 1
wait_until 30 grep -q "moving ranks" job.log || { cat job.log; finish_test 2 "NOT REACHED: no move began"; }
has_move_ended() { sed -n '/moving ranks to/,$p' job.log | grep -q "copies are complete"; }
wait_until 40 has_move_ended || { cat job.log; finish_test 1 "BUG: the move did not end within 40 s"; }
touch stop
wait_for_job
cat job.log
((job_status == 0 && $(grep -c "difference 0 " job.log) == 6 && $(grep -c "after 2 restarts" job.log) == 2)) ||
  finish_test 1 "BUG: status $job_status, or other results"
finish_test 0 "PASS: both ranks have moved, and the result is exact"
