#!/bin/bash
# A program with TDM_RESUMABLE commits each update at a barrier before its position describes it. It is stopped and
# resumed. The control advances its position first.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"

start_job first.log --nodes 2 --snapshot-directory snapshots -- ./program "$mode"
wait_until 50 grep -q -e '^step 3$' -e 'would repeat' first.log || finish_test 2 "NOT REACHED: the job did not reach step 3"
grep -q 'would repeat' first.log || timeout 50 tidemark snapshot --run-directory run --stop
wait_for_job
cat first.log
[[ $mode == trigger && $job_status == 1 ]] && grep -q 'would repeat' first.log && finish_test 0 "PASS: the first job names the mistake"
((job_status == 75)) || finish_test 2 "NOT REACHED: the first job ended with status $job_status"

touch resumed
start_job second.log --nodes 2 --resume snapshots -- ./program "$mode"
wait_for_job
grep -v '^step' second.log
((job_status == 0)) || finish_test 2 "NOT REACHED: the resumed job ended with status $job_status"
grep -q '^RESULT 600$' second.log || finish_test 1 "BUG: status 0, but the result is not 600"
finish_test 0 "PASS: the result is that of an undisturbed job"
