#!/bin/bash
# Rank 1 changes attributes of its process, before its checkpoint or after its last commit.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

for scenario in before_init after_commit; do
  run_scenario 'nice 19, policy 3, slack 7000, subreaper 1, huge pages 1, limit 1000 2000, oom 900' program $scenario
done

finish_scenarios "a restart resets attributes of the process"
