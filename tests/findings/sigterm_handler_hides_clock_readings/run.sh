#!/bin/bash
# A handler of SIGTERM makes calls inside a barrier, and returns. The rank reads a clock or maps a file, and exits.
source "$(dirname "$0")/../support/common.sh"
scenario_source=termination_effects.c
source "$support_directory/termination_scenarios.sh"

run_scenario 0 program barrier_print_clock
run_scenario 0 program barrier_stamp_print_clock_commit
run_scenario 0 program barrier_stamp_clock
run_scenario 0 program barrier_print_map_commit
for job in 1 2 3; do
  [ "$(grep -c '^clock:' job-$job/output)" = 1 ] || { cat job-$job/output; ((++failure_count)); }
done
finish_scenarios "the calls of a handler have repeated a line, or ended the job"
