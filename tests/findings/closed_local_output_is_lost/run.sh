#!/bin/bash
# Each node has its own boot ID and its own disk at "local". Rank 1 has closed an output there when its host is lost with
# that disk. In the control, another host is lost.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
source "$support_directory/own_disks.sh"
run_job_with_lost_host "$([[ $mode == control ]] && echo 2 || echo 1)" -- ./program
grep -qs 'depth 3' disk-*/result && finish_test 0 "PASS: the output exists"
((job_status != 0)) && grep -q 'local/result' job.log && finish_test 0 "PASS: the job names the lost output"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the output is lost, with status 0"
