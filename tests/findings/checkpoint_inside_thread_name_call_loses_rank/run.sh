#!/bin/bash
# Kills rank 1's node after that rank has printed, and before its next commit. program.cpp has the trigger.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program c++ -std=c++20 -O1 -pthread "$source_directory/program.cpp" -o program
start_launcher 50 -- ./program "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival 108
