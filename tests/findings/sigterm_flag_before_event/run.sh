#!/bin/bash
# One worker gets SIGTERM before a commit checkpoint. It exits after its step, or all ranks agree to stop.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/termination_scenarios.sh"

expected_signal=15
[ "$mode" = control ] && expected_signal=0
run_scenario 0 program event
run_scenario 0 program event_double
run_scenario $expected_signal program event_agree
finish_scenarios "one SIGTERM to a worker has ended the job, or was lost"
