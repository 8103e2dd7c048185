#!/bin/bash
# A rank raises and handles SIGTERM before a commit checkpoint. Its node is then killed.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$support_directory/signal_scenarios.c" -o program -lrt

run_scenario 1 program raised_termination
finish_scenarios "the program's own SIGTERM counted as a failure"
