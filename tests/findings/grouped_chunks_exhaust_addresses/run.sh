#!/bin/bash
# Three ranks write the same 4,000 pages, one in each 256 MiB. With `run.sh control` they lie 1 MiB apart.
source "$(dirname "$0")/../support/common.sh"
stride_mebibytes=256; [[ $mode == control ]] && stride_mebibytes=1
build_program "$source_directory/program.c"
job_timeout_seconds=150 start_job job.log --nodes 3 -- ./program "$stride_mebibytes"
wait_for_job
cat job.log
((job_status != 124)) || finish_test 2 "NOT REACHED: the job exceeded 150 s"
((job_status == 0)) || finish_test 1 "BUG: a healthy job ended with status $job_status"
finish_test 0 "PASS: the job has written all entries"
