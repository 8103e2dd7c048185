#!/bin/bash
# A rank's node is killed, and its next process gets SIGUSR1 while it repeats the outputs that
# follow its last commit.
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
run_scenario $expected_signal_count program ""
finish_scenarios "a signal during the replay has lost the rank"
