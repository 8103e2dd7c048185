#!/bin/bash
# Rank 1 creates an empty temporary file and keeps its descriptor. A function fills the file by its
# path, and the rank unlinks it and reads it in the following steps. Its node is killed after step
# 4. The control writes through the kept descriptor, and has the same kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -pthread

start_launcher 60 -- ./program "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival "sum 45"
