#!/bin/bash
# A survey of first touches that names a freed region must not place a later one at its address.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
start_job job.log --nodes 3 --workers 3 --memory-limit 2000G -- ./program
wait_for_job
cat job.log
grep -q '^RESULT 0' job.log && finish_test 2 "NOT REACHED: the address was not reused"
((job_status == 0)) && [ "$(grep -cx 'RESULT 1 7' job.log)" = 3 ] || finish_test 1 "BUG: status $job_status, or other values"
finish_test 0 "PASS: the region has kept its values"
