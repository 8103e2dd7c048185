#!/bin/bash
# The copies of a common input of 1 TiB are equal, and rank 1's host is lost before its node has read that file.
# In the control the input is small.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
build_program "$source_directory/../differing_common_input_changes_result/program.c"
for index in 0 1 2; do echo 1 >disk-$index/input; done
[[ $mode == control ]] || truncate --size 1T disk-*/input
run_job_with_lost_host 1 --common-directory "$PWD/local" -- ./program
((job_status == 0)) && grep -qx 'RESULT 1' job.log && finish_test 0 "PASS: the result is that of an undisturbed job"
grep -q 'unverified.*local/input' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the job is unverified, although the copies are equal"
