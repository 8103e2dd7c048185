#!/bin/bash
# One worker gets SIGTERM. It renames a file and exits, or exits after eight commit checkpoints.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/termination_scenarios.sh"

run_scenario 0 program rename_exit
run_scenario 0 program event_long
finish_scenarios "one SIGTERM to a worker has ended the job"
