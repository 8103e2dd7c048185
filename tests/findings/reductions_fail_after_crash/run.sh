#!/bin/bash
# One of four nodes crashes in a job with large reductions that fits its memory limit.
# The job must warn beforehand, and continue. The control has no crash.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
start_job job.log --nodes 4 --workers 8 --memory-limit 240M -- ./program
has_ended_or_reached() { ! kill -0 "${process_ids[-1]}" || grep -qx "STEP $1" job.log; }
wait_until 40 has_ended_or_reached 6
grep -qx 'STEP 6' job.log || { cut -c 1-400 job.log; finish_test 2 "NOT REACHED: the job does not run without a crash"; }
grep -q 'reductions and broadcasts may not fit' job.log && has_warned=1 || has_warned=0
[[ $mode == control ]] || kill_node 1
wait_until 40 has_ended_or_reached 16
touch end
wait_for_job
grep -v STEP job.log | cut -c 1-400
((job_status == 0)) || finish_test 1 "BUG: one crash has ended the job with status $job_status"
((has_warned)) || finish_test 1 "BUG: the job has not warned that a failure would exceed its limit"
finish_test 0 "PASS: the job has finished"
