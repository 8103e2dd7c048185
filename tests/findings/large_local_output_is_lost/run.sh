#!/bin/bash
# Rank 1 has closed a large output in a common directory when its host is lost with that disk. In the control, another
# host is lost.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
run_job_with_lost_host "$([[ $mode == control ]] && echo 2 || echo 1)" --common-directory "$PWD/local" -- ./program
((job_status == 0)) && grep -qs 'depth 3' disk-*/result && finish_test 0 "PASS: the output exists"
grep -q 'local/result' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the output is lost, and the job has ended with $job_status"
