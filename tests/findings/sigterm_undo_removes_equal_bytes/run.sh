#!/bin/bash
# An exit after SIGTERM extends a shared file with a trailer, which another rank then writes too.
source "$(dirname "$0")/../support/common.sh"
scenario_source=termination_effects.c
source "$support_directory/termination_scenarios.sh"

run_scenario 9 program shared_equal
finish_scenarios "the rank is lost, or a restart has removed the bytes of another rank"
