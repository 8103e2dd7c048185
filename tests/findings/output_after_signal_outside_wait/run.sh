#!/bin/bash
# A rank computes until another process's signal arrives, and prints. Its node is killed before the next commit.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$support_directory/signal_scenarios.c" -o program -lrt

run_scenario 1 program wait_busy
finish_scenarios "a replay lacks the signal"
