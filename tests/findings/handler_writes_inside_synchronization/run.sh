#!/bin/bash
# A signal handler writes, and its node is killed before the next commit. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

for scenario in barrier acquire_append barrier_flag barrier_alarm acquire_periodic compute write; do
  run_scenario 1 program $scenario
  diff <(printf '%s\n' before handler after) data-$job_count/lines.txt || ((++failure_count))
  diff <(printf '%s\n' before handler after ready 'result: 1') job-$job_count/output || ((++failure_count))
  ! grep 'rank 1 is not protected' job-$job_count/messages || ((++failure_count))
done
finish_scenarios "a restart has lost or repeated lines after a handler's write, or has ended the job"
