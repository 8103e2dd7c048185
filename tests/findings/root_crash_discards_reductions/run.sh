#!/bin/bash
# The root of the barriers crashes in a job with large reductions. Its successor's rank contributes more than its own did.
# In the control, node 3 crashes.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
start_job job.log --nodes 4 --workers 4 --memory-limit 225M -- ./program
has_ended_or_reached() { ! kill -0 "${process_ids[-1]}" || grep -qx "STEP $1" job.log; }
wait_until 40 has_ended_or_reached 4
grep -qx 'STEP 4' job.log || { cut -c 1-300 job.log; finish_test 2 "NOT REACHED: the job does not run without a crash"; }
if [[ $mode == control ]]; then kill_node 3; else kill_node 0; fi
wait_until 40 has_ended_or_reached 12
touch end
wait_for_job
grep -v STEP job.log | cut -c 1-300
((job_status == 0)) || finish_test 1 "BUG: one crash has ended the job with status $job_status"
finish_test 0 "PASS: the job has finished"
