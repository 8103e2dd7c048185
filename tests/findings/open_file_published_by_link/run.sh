#!/bin/bash
# Rank 1 creates its output file without overwriting another one: it writes a header under a
# temporary name, calls link() and unlink(), and keeps writing. Its node is killed after step 2. The
# control uses rename(), and has the same kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -pthread

start_launcher 60 -- ./program "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival "header;1;2;3;4;"
