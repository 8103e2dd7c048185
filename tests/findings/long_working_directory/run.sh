#!/bin/bash
# Rank 1 writes a file in a working directory whose path exceeds PATH_MAX, or in a subdirectory of that.
# The node of rank 1 is killed if the rank counts as protected. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

for scenario in before_checkpoint after_commit; do
  run_scenario 'first second' program $scenario
  grep 'is not protected' job-$job_count/messages && failure_count=$((failure_count + 1))
done
run_scenario 'first second' program subdirectory

finish_scenarios "a rank with a long path is lost or unprotected"
