#!/bin/bash
# After a restart, two threads of rank 1 contend for a PTHREAD_PRIO_INHERIT mutex. The control uses
# a default mutex, and has the same kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -pthread

start_launcher 30 -- ./program "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival "count 2"
