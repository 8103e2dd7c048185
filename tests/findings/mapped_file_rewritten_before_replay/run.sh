#!/bin/bash
# In each step rank 0 writes a forcing file, and after a barrier rank 1 reads it with mmap() and
# adds it to a local variable. Rank 1's node is killed after step 6. The control reads the file with
# read(), and has the same kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -pthread

start_launcher 60 -- ./program "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival "sum 55"
