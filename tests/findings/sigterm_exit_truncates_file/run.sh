#!/bin/bash
# An exit after SIGTERM creates or truncates a file that the rank reads later, or extends one where another rank then writes zeros.
source "$(dirname "$0")/../support/common.sh"
scenario_source=termination_effects.c
source "$support_directory/termination_scenarios.sh"

# The loss of the rank is sigterm_exit_leaves_new_file.
accepts_lost_rank=yes
run_scenario 0 program save
run_scenario 7 program save_existing
run_scenario 9 program shared
finish_scenarios "a restart after SIGTERM has lost the contents of a file without an error"
