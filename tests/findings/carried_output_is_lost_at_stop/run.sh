#!/bin/bash
# Rank 1 has left a lost host, so its output is only in its memory. The job stops with a snapshot, and is resumed.
# In the control, the job runs to its end instead.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
build_program "$source_directory/program.c"
host_list=127.0.0.1,127.0.0.2,127.0.0.3

start_hosts --snapshot-directory snapshots -- ./program
wait_until_healthy 3
wait_until 20 test -s disk-1/result || finish_test 2 "NOT REACHED: no output"
destroy_host 1
wait_until_healthy 2
if [[ $mode != control ]]; then
  timeout 30 tidemark snapshot --stop --run-directory run || { cat job.log; finish_test 2 "NOT REACHED: no snapshot"; }
  wait_for_hosts
  echo "the stopped job has ended with $job_status"
  start_hosts --snapshot-directory snapshots --resume snapshots -- ./program
fi
touch stop
wait_for_hosts
cut -c 1-250 job.log
((job_status == 0)) && grep -qs 'depth 3' disk-*/result && finish_test 0 "PASS: the output exists"
((job_status == 1)) && grep -q 'unverified.*local/result' job.log && finish_test 0 "PASS: the job names the lost output"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: status 0, and no host has the output"
