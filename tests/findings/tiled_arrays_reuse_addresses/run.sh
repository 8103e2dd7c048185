#!/bin/bash
# The windows of successive tiled arrays exceed their 1 TiB of addresses in all.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
start_job job.log --nodes 2 -- ./program
wait_for_job
cat job.log
((job_status == 0)) && [ "$(grep -cx 'RESULT 40' job.log)" = 2 ] || finish_test 1 "BUG: status $job_status, or other results"
finish_test 0 "PASS: the job has used all arrays"
