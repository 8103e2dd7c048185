#!/bin/bash
# A rank prints a value that depends on a handled signal. Its node is killed before the next commit.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$support_directory/signal_scenarios.c" -o program -lrt

run_scenario 1 program output
finish_scenarios "a protected rank was lost, because its replay lacks the signal"
