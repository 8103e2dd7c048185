#!/bin/bash
# A rank's node is killed while all processes of the program keep getting SIGUSR1, which it handles.
# The control kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

(
  wait_until 30 grep -q ready job-1/output
  exec python3 "$source_directory/send_signals.py"
) &
inject_fault() {
  kill -KILL -- "-$(cat "$1/run/node-1.pid")"
  sleep 3
}

run_scenario 1 program ""
finish_scenarios "a handled signal has lost a restarting rank"
