#!/bin/bash
# Node 1 crashes, and its two ranks are to move to the spare. With `run.sh control` no rank holds a flock at a commit.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
job_timeout_seconds=120 start_job job.log --nodes 3 --spares 1 --workers 6 -- ./program "$mode"
wait_until 30 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
kill_node 1
wait_until 30 grep -q "moving ranks" job.log || { cat job.log; finish_test 2 "NOT REACHED: no move began"; }
has_move_ended() { sed -n '/moving ranks to/,$p' job.log | grep -q "copies are complete"; }
wait_until 60 has_move_ended || { cat job.log; finish_test 1 "BUG: the move did not end within 60 s"; }
cat job.log
grep -q "took no checkpoint" job.log && finish_test 1 "BUG: the job has stalled, and the ranks have not moved"
finish_test 0 "PASS: the ranks have moved"
