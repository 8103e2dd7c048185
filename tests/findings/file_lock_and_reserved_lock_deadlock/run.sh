#!/bin/bash
# Every rank takes a file lock, and then a Tidemark lock. The node of rank 1 is killed while that
# rank has both. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export CONTINUE_PATH=$PWD/continue
job_timeout_seconds=25
start_job job.log --nodes 3 --workers 3 -- ./program
wait_until 15 grep -q ready job.log || finish_test 2 "NOT REACHED: the job does not start"
sleep 1
[ "$mode" = control ] || kill_node 1
sleep 0.5
touch continue
wait_until 10 grep -q finished job.log || tidemark status --run-directory run
wait_for_job
cat job.log
[ $job_status = 0 ] || finish_test 1 "BUG: the job has stalled, and ended with status $job_status"
finish_test 0 "PASS: the job has finished"
