#!/bin/bash
# Regions at the addresses of freed ones are zero, also after a crash and after a resume of the processes.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
options=(--nodes 3 --workers 3 --memory-limit 2000G --snapshot-directory snapshots)

count_cycles() { grep -c 'after a reuse$' job.log; }
has_ended_or_reached() { ! kill -0 "${process_ids[-1]}" || (($(count_cycles) >= $1)); }
# 25 cycles map more than the 1 TiB of shared addresses.
wait_for_cycles() {
  local count=$(($(count_cycles) + 25))
  wait_until 100 has_ended_or_reached $count
  (($(count_cycles) >= count)) && ! grep -q WRONG job.log && return
  tail job.log | cut -c1-300
  finish_test 1 "BUG: the job has not continued $1"
}

job_timeout_seconds=200 start_job job.log "${options[@]}" -- ./program
wait_for_cycles "without a fault"
kill_node 1
wait_for_cycles "after a crash"
wait_until 60 eval '[[ -n $(take_snapshot) ]]' || finish_test 2 "NOT REACHED: no snapshot"
stop_processes
job_timeout_seconds=200 start_job job.log "${options[@]}" --resume snapshots -- ./program
wait_for_cycles "after a resume"
stop_processes
finish_test 0 "PASS: every region was zero at first"
