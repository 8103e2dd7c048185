#!/bin/bash
# Each of three ranks has written 150 files of its own under flock, and has one open. The job is
# stopped at a snapshot and resumed. In the control, each rank has written 100 files.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/locked_outputs.c"
file_count=150
[[ $mode != control ]] || file_count=100
mkdir out
start_job first.log --nodes 3 --snapshot-directory snapshots -- ./program 300 $file_count
wait_until 40 grep -q "STEP 60" first.log || { cat first.log; finish_test 2 "NOT REACHED: step 60 did not finish"; }
timeout 30 tidemark snapshot --stop --run-directory run
wait_for_job
((job_status == 75)) || { cat first.log; finish_test 2 "NOT REACHED: the job stopped with status $job_status"; }
start_job second.log --nodes 3 --snapshot-directory snapshots --resume snapshots -- ./program 300 $file_count
wait_for_job
grep -v ^STEP second.log
((job_status == 0)) || finish_test 1 "BUG: the resumed job ended with status $job_status"
for rank in 0 1 2; do
  seq 300 | cmp - "out/history_${rank}_0" || finish_test 1 "BUG: the history of rank $rank is wrong"
done
finish_test 0 "PASS: the resumed job is exact"
