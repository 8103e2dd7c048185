#!/bin/bash
# A rank executes RDTSC while SIGSEGV is blocked. There is no fault. The control passes --replication diffs.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
job_options=()
[[ $mode != control ]] || job_options=(--replication diffs)
failure_count=0
for scenario in output before_init trap_handler; do
  start_job job.log --nodes 2 "${job_options[@]}" -- ./program $scenario
  wait_for_job
  echo "$scenario: exit status $job_status"
  ((job_status == 0)) || { tail -n 1 job.log; ((++failure_count)); }
done
if [[ $mode != control ]]; then
  # Each checkpoint of this mode sets the trap.
  start_job job.log --nodes 2 --replication replay -- ./program output
  wait_for_job
  echo "output with replication by replay: exit status $job_status"
  ((job_status == 0)) || ((++failure_count))
fi
((failure_count == 0)) || finish_test 1 "BUG: RDTSC has ended a healthy job"
finish_test 0 "PASS: every job has succeeded"
