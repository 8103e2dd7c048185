#!/bin/bash
# A rank has an alarm and a POSIX timer. Its node is killed, which must not change their deadlines.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$support_directory/signal_scenarios.c" -o program -lrt

run_scenario 2 program timers
finish_scenarios "the restart has changed the deadline of a timer"
