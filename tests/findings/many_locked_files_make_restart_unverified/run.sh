#!/bin/bash
# The four ranks of each node have together written 12,800 files of their own under flock, and each
# has one open. One node then crashes. In the control, they have written 6,000 files.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/locked_outputs.c"
file_count=3200
[[ $mode != control ]] || file_count=1500
mkdir out
job_timeout_seconds=170 start_job job.log --nodes 3 --workers 12 -- ./program 150 $file_count
wait_until 140 grep -q "STEP 60" job.log || { cat job.log; finish_test 2 "NOT REACHED: step 60 did not finish"; }
kill_node 1
wait_for_job
grep -v ^STEP job.log
grep -q "evicted node 1" job.log || finish_test 2 "NOT REACHED: the job ended before the crash"
((job_status == 0)) || finish_test 1 "BUG: the job ended with status $job_status"
for rank in $(seq 0 11); do
  seq 150 | cmp - "out/history_${rank}_0" || finish_test 1 "BUG: the history of rank $rank is wrong"
done
finish_test 0 "PASS: the job is exact"
