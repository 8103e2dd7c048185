#!/bin/bash
# The results of a barrier do not fit into --memory-limit. Reading them fails, and the job continues.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
start_job job.log --nodes 2 --workers 2 --memory-limit 256M -- ./program
wait_for_job
cat job.log
((job_status == 0)) && [ "$(grep -cxE 'RESULT (64 no memory 0|1 ok 7) 3' job.log)" = 4 ] ||
  finish_test 1 "BUG: status $job_status, or other results"
finish_test 0 "PASS: only the excess results are an error"
