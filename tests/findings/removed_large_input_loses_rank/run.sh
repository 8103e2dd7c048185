#!/bin/bash
# Rank 0 reads a file of 300 MiB and removes or overwrites it, and its node crashes before the next barrier. The control has 200 MiB.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
file_mib=300
[[ $mode != control ]] || file_mib=200
for method in ${METHODS:-unlink truncate rename write}; do
  yes | head -c "${file_mib}M" >state
  touch pause other
  start_job job.log --nodes 3 -- ./program $method ${DESTINATION:-}
  wait_until 40 grep -q COMPUTING job.log || { cat job.log; finish_test 2 "NOT REACHED: rank 0 has not read the file"; }
  timeout 10 tidemark status --run-directory run | grep -i protect
  kill_node 0
  rm pause
  wait_for_job
  cut -c 1-250 job.log
  ((job_status == 0)) && grep -qx "RESULT $file_mib MiB" job.log ||
    finish_test 1 "BUG: after $method, one crash has ended the job with status $job_status"
done
finish_test 0 "PASS: the rank has continued"
