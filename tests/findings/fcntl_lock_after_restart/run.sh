#!/bin/bash
# Rank 1 holds three fcntl() record locks, one from before its checkpoint and two from after it, and
# its node is killed. Rank 0 then asks the kernel which of the ranges are locked. The control has no
# kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -pthread

start_launcher 60 -- ./program
wait_for_failure_point
[ "$mode" = control ] || kill_node 1 || finish_test 2 "NOT REACHED: node 1 is not running"
touch killed
wait_for_launcher
check_survival "locked ranges: 1 1 1"
