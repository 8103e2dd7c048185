#!/bin/bash
# Each host has two ranks, whose setups use one empty lock file on its own disk. Host 1 is lost.
# In the control, they open it without O_TRUNC.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
arguments=()
[[ $mode != control ]] || arguments=(keep)
run_job_with_lost_host 1 --workers 6 -- ./program "${arguments[@]}"
((job_status == 0)) && finish_test 0 "PASS: the job has ended with 0"
grep -q 'unverified.*local/lock' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: an empty lock file has made the result unverified"
