#!/bin/bash
# A healthy job copies a file of 1 MiB with one call of sendfile() or copy_file_range(). `run.sh
# control` passes --restart phases, which installs no system call filter.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/copy.c"
head -c 1M /dev/urandom >source
start_job job.log --nodes 2 --restart "$([[ $mode == control ]] && echo phases || echo auto)" -- ./program
wait_for_job
cat job.log
((job_status == 0)) || finish_test 2 "NOT REACHED: the job status is $job_status"
cmp -s source sendfile && cmp -s source copy_file_range && finish_test 0 "PASS: both copies are complete"
finish_test 1 "BUG: a copy is truncated, and the job status is 0"
