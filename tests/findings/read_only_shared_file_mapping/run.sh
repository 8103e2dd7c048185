#!/bin/bash
# Rank 1 reads a file through a read-only MAP_SHARED mapping, and rank 0 updates the file in each
# step. Rank 1's node is killed before step 1. The control reads the file with pread(), and has the
# same kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -pthread

start_launcher 60 -- ./program "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival "sum 55"
