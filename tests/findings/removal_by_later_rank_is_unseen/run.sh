#!/bin/bash
# The program of rank 3 starts after the setup of rank 2 has created a file. Rank 3 has removed it when their host is lost.
# In the control, rank 3 starts first.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
command=(sh -c 'while [ $TIDEMARK_RANK = 3 ] && [ ! -e local/incomplete ]; do sleep 0.1; done; exec ./program')
[[ $mode != control ]] || command=(./program ordered)
start_hosts --workers 6 --common-directory "$PWD/local" -- "${command[@]}"
wait_until_healthy 3
wait_until 60 test -e removed || finish_test 2 "NOT REACHED: the file is not removed"
destroy_host 1
touch stop
wait_for_hosts
cut -c 1-300 job.log
((job_status == 0)) && ls disk-*/incomplete && finish_test 1 "BUG: status 0, and the removed file exists"
((job_status == 0)) || grep -q 'unverified.*local/incomplete' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 0 "PASS: the job has ended with $job_status"
