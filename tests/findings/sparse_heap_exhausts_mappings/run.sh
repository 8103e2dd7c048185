#!/bin/bash
# One rank writes 16,000 pages (63 MiB) of an allocation of 1,000 GiB, one in each 64 MiB.
# With `run.sh control` they lie 1 MiB apart.
source "$(dirname "$0")/../support/common.sh"
stride_mebibytes=64; [[ $mode == control ]] && stride_mebibytes=1
(($(cat /proc/sys/vm/max_map_count) == 65530)) || finish_test 2 "NOT REACHED: vm.max_map_count is not 65530"
build_program "$source_directory/program.c"
job_timeout_seconds=150 start_job job.log --nodes 2 --workers 1 -- ./program "$stride_mebibytes"
wait_for_job
cat job.log
((job_status != 124)) || finish_test 2 "NOT REACHED: the job exceeded 150 s"
((job_status == 0)) || finish_test 1 "BUG: a healthy job ended with status $job_status"
finish_test 0 "PASS: the job has written all entries"
