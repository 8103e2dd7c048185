#!/bin/bash
# Kills rank 1's node between two readings of a thread's processor time. program.c has the trigger.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
start_launcher 50 -- ./program "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival increased
