#!/bin/bash
# A rank releases 80,000 locks one by one, and its node is killed halfway. If each commit copies all held locks, the job
# needs several minutes instead of seconds.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
build_program "$source_directory/program.c"
start_launcher 170 -- ./program
wait_until 150 grep -q ^READY output || finish_test 1 "BUG: the rank has not released half of its locks"
kill_node_at_failure_point
wait_for_launcher
check_survival 80000
