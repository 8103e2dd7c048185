#!/bin/bash
# A handler of SIGTERM changes a file inside a barrier, and exits.
source "$(dirname "$0")/../support/common.sh"
scenario_source=termination_effects.c
source "$support_directory/termination_scenarios.sh"

run_scenario 0 program barrier_unlink_exit
run_scenario 0 program barrier_append_exit
run_scenario 9 program barrier_shared_exit
finish_scenarios "one SIGTERM to a worker has ended the job"
