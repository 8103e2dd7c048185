#!/bin/bash
# A file in a read-only mount differs between the hosts, and rank 1's host is lost. In the control the copies are equal.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
build_program "$source_directory/../differing_common_input_changes_result/program.c"
for index in 0 2; do echo "$([[ $mode == control ]] && echo 1 || echo 2)" >disk-$index/input; done
echo 1 >disk-1/input
for index in 0 1 2; do mount -o remount,ro disk-$index || finish_test 2 "NOT REACHED: no read-only mount"; done
run_job_with_lost_host 1 -- ./program
((job_status != 0)) && [[ $mode != control ]] && grep -q 'unverified.*local/input' job.log && finish_test 0 "PASS: the job names the file"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
grep -qx 'RESULT 1' job.log && finish_test 0 "PASS: the result is that of an undisturbed job"
finish_test 1 "BUG: the rank has read another host's installed file, with status 0"
