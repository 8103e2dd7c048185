#!/bin/bash
# A rank counts a fault signal that another process has sent, and commits. Its node is then killed.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$support_directory/signal_scenarios.c" -o program -lrt

run_scenario 1 program sigtrap
run_scenario 1 program sigsegv
finish_scenarios "the restart has lost the effect of a signal handler"
