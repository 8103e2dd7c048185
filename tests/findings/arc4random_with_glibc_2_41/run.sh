#!/bin/bash
# Rank 1 prints a seed from arc4random(), and its node is then killed. It needs glibc 2.41 and Linux
# 6.11; glibc comes from the host or from GLIBC_DIRECTORY (which has libc.so.6 and
# ld-linux-x86-64.so.2). The control uses getrandom(), and has the same kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
select_glibc
compile_program cc -O1 "$source_directory/program.c" -o program -pthread "${link_options[@]}"
[ "$(./program minor_version)" -ge 41 ] ||
  finish_test 2 "NOT REACHED: glibc is older than 2.41; set GLIBC_DIRECTORY to the directory of a newer libc.so.6"

start_launcher 60 -- ./program "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival "done"
