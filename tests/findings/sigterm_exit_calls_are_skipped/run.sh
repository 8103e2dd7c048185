#!/bin/bash
# A worker gets SIGTERM, and flushes its lines as it exits. Its successor gets SIGTERM or SIGKILL before its
# first commit. `run.sh control` sends no signal.
source "$(dirname "$0")/../support/common.sh"
compile_program c++ -std=c++17 -O1 "$source_directory/program.cpp" -o program
printf 'step %s\n' 0 1 2 '2 is ready' '2 is resumed' 3 4 5 >expected

# Usage: signal_worker MARKER SIGNAL
signal_worker() {
  wait_until 30 grep -qx "$1" output || { cat output; finish_test 1 "BUG: $scenario did not print $1"; }
  if [ "$mode" != control ]; then
    local process_id=$(pgrep -x program -P "$(cat run/node-1.pid)")
    kill "-$2" "$process_id" || finish_test 2 "NOT REACHED: node 1 has no worker"
    wait_until 30 test ! -e "/proc/$process_id"
  fi
  touch "$1"
}

# Usage: check_scenario SCENARIO SECOND_SIGNAL
check_scenario() {
  scenario=$1
  mkdir "$work_directory/$1" && cd "$work_directory/$1"
  start_job output --nodes 3 --workers 3 -- "$work_directory/program" "$1"
  signal_worker ready TERM
  signal_worker resumed "$2"
  wait_for_job
  [ -e steps.txt ] || grep '^step [0-9]' output >steps.txt
  [ "$job_status" = 0 ] && diff ../expected steps.txt ||
    { cat output; finish_test 1 "BUG: $1 has other lines than an undisturbed job, or the status $job_status"; }
}

check_scenario mixed KILL
check_scenario summary TERM
[ "$mode" = control ] || grep -qx 'step limit not reached' output || finish_test 1 "BUG: the message is missing"
check_scenario file TERM
check_scenario append_summary KILL
check_scenario file_summary KILL
finish_test 0 "PASS: each line appears once"
