#!/bin/bash
# An exit after SIGTERM creates a file that the rank later reads if it exists.
source "$(dirname "$0")/../support/common.sh"
scenario_source=termination_effects.c
source "$support_directory/termination_scenarios.sh"

run_scenario 0 program save
finish_scenarios "the rank is lost, or its successor has read the file that the exit created"
