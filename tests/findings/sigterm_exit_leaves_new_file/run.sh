#!/bin/bash
# An exit after SIGTERM creates or truncates a file that the rank reads later, or extends one where another rank then writes zeros.
# With `unread`, the rank never reads the new file, which must remain.
source "$(dirname "$0")/../support/common.sh"
scenario_source=termination_effects.c
source "$support_directory/termination_scenarios.sh"

run_scenario 0 program save
run_scenario 7 program save_existing
run_scenario 9 program shared
run_scenario 0 program unread
[ "$mode" = control ] || grep -qx 3 data-$job_count/unread.txt || finish_test 1 "BUG: the new file is missing"
finish_scenarios "the rank is lost, or its successor has read the file that the exit created"
