#!/bin/bash
# Runs resumable loops that resume exactly from each of their barriers: without a stop, and with a stop and a resume.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
cases=("jacobi 6" "jacobi 7" "early_advance 7" "reduction 103")
[[ $mode == trigger ]] || cases=("control 6" "control 7")
is_stop_requested() { tidemark status --json --run-directory run | grep -q '"is_stop_requested": *true'; }
failure_count=0
for case in "${cases[@]}"; do
  rm -rf run snapshots
  start_job plain.log --nodes 3 -- ./program $case
  wait_for_job
  if ((job_status != 0)); then
    echo "$case: status $job_status: $(grep -m 1 'phase' plain.log)"
    failure_count=$((failure_count + 1))
    continue
  fi
  touch hold
  start_job first.log --nodes 3 --snapshot-directory snapshots -- ./program $case
  wait_until 30 grep -q HOLDING first.log || finish_test 2 "NOT REACHED: the job has not reached the barrier"
  timeout 30 tidemark snapshot --stop --run-directory run &
  wait_until 30 is_stop_requested || finish_test 2 "NOT REACHED: the stop was not requested"
  rm hold
  wait_for_job
  ((job_status == 75)) || { cat first.log; finish_test 2 "NOT REACHED: the job has not stopped"; }
  start_job second.log --nodes 3 --resume snapshots -- ./program $case
  wait_for_job
  echo "$case: $(grep RESULT plain.log); resumed with status $job_status: $(grep RESULT second.log)"
  ((job_status == 0)) && [[ $(grep RESULT plain.log) == "$(grep RESULT second.log)" ]] || failure_count=$((failure_count + 1))
done
((failure_count == 0)) || finish_test 1 "BUG: $failure_count of ${#cases[@]} correct loops have failed"
finish_test 0 "PASS: each loop runs, and resumes exactly"
