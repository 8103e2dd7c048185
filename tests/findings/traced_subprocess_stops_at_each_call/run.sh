#!/bin/bash
# A subprocess of a job with several addresses only reads and writes. In the control, all nodes have one address.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
[[ $mode == control ]] || host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
start_hosts -- ./program
wait_for_hosts
switch_count=$(sed -n 's/^context switches: //p' job.log)
((job_status == 0)) && [[ $switch_count ]] || { cat job.log; finish_test 2 "NOT REACHED: the job has ended with $job_status"; }
((switch_count < 10000)) && finish_test 0 "PASS: $switch_count context switches"
finish_test 1 "BUG: $switch_count context switches for 20,000 calls"
