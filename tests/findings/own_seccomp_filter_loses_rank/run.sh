#!/bin/bash
# The ranks install a seccomp filter, and the node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/../process_group_after_restart/program.c" -o program

for scenario in filter_before_init filter_after_init synchronized_before_init; do
  run_scenario 'equal, group 0 0 0, session 0, filter 1' program $scenario
done
run_scenario 'equal, group 0 0 0, session 0, filter 1|thread 0' program initial_thread
run_scenario 'equal, group 0 0 0, session 0, filter 1|thread 1' program all_threads
finish_scenarios "a rank with its own seccomp filter does not continue with that filter"
