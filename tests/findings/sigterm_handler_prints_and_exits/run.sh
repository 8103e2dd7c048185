#!/bin/bash
# One worker gets SIGTERM, prints a message and exits.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/termination_scenarios.sh"

run_scenario 0 program print_exit
run_scenario 0 program print
run_scenario 0 program print_event
finish_scenarios "one SIGTERM to a worker has ended the job"
