#!/bin/bash
# Node 1 is drained while rank 2 waits in a split barrier, in which it has written, and rank 3 still uses a lock.
# The control writes nothing inside the barrier. No process fails.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
job_timeout_seconds=120
start_job job.log --nodes 3 --workers 6 -- ./program "$([[ $mode == control ]] || echo writes)"
wait_until 40 grep -q READY job.log || finish_test 2 "NOT REACHED: the job has not started"
timeout 70 tidemark drain --run-directory run --node-index 1
drain_status=$?
touch end
wait_for_job
cut -c 1-250 job.log
((job_status == 0)) || finish_test 1 "BUG: the job has ended with status $job_status"
((drain_status == 0)) || finish_test 1 "BUG: the drain of a healthy job has ended with status $drain_status"
finish_test 0 "PASS: the node was drained"
