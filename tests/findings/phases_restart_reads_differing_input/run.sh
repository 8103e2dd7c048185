#!/bin/bash
# Under --restart phases, the copies of an input in a common directory differ, and rank 1's host is lost. In the control they are equal.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
build_program "$source_directory/program.c"
for index in 0 2; do echo "$([[ $mode == control ]] && echo 1 || echo 2)" >disk-$index/input; done
echo 1 >disk-1/input
run_job_with_lost_host 1 --restart phases --common-directory "$PWD/local" -- ./program
((job_status != 0)) && grep -q 'unverified.*local' job.log && finish_test 0 "PASS: the job names the input"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
grep -qx 'RESULT 1 1' job.log && finish_test 0 "PASS: the result is that of an undisturbed job"
finish_test 1 "BUG: status 0, and the rank's steps have used two different inputs"
