#!/bin/bash
# A finalized worker accepts SIGTERM with sigwait(), and exits with 0. `run.sh control` sends no signal.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
kills_unprotected_rank=yes

inject_fault() {
  local process_id=$(pgrep -x program -P "$(cat "$1/run/node-1.pid")")
  kill -TERM "$process_id" || finish_test 2 "NOT REACHED: node 1 has no worker"
  wait_until 30 test ! -e "/proc/$process_id"
}

run_scenario finished program sigwait
finish_scenarios "an exit on SIGTERM has counted as the rank's end"
