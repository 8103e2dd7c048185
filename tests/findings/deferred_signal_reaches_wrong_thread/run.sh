#!/bin/bash
# A rank's threads signal themselves or each other, and its node is killed.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

run_scenario 0 program raise
run_scenario 0 program pthread_kill
finish_scenarios "after a restart, a thread's signal was handled late or on another thread"
