#!/bin/bash
# A rank's node is killed after it has read a clock and created a region. Its next process gets
# SIGUSR1 during the replay, and then makes no system call.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

# Usage: signal_new_worker OLD_PROCESS_IDS
signal_new_worker() {
  local process_id
  process_id=$(pgrep -x program | grep -vxF "$1") &&
    (($(cut -d " " -f 14 "/proc/$process_id/stat") >= 20)) && kill -USR1 "$process_id"
}

inject_fault() {
  local old_process_ids
  old_process_ids=$(pgrep -x program)
  kill -KILL -- "-$(cat "$1/run/node-1.pid")"
  wait_until 40 signal_new_worker "$old_process_ids" || finish_test 2 "NOT REACHED: no replay"
}

expected_signal_count=1
[ "$mode" = control ] && expected_signal_count=0
run_scenario $expected_signal_count program "$mode"
finish_scenarios "a signal during the replay was never handled"
