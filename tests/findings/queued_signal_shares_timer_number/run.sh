#!/bin/bash
# Signals with the number of a timer that has not expired are pending at a checkpoint, from which the rank restarts.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$support_directory/signal_scenarios.c" -o program -lrt

run_scenario 123 program queued_with_timer
finish_scenarios "a restart has replaced pending signals by that of a timer"
