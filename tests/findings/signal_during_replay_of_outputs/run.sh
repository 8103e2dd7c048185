#!/bin/bash
# A rank's node is killed, and its next process gets SIGUSR1 while it repeats the outputs that
# follow its last commit.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

# An overloaded machine can evict a node, so that rank 1 has moved or another rank restarts too.
inject_fault() {
  local hold_directory=$work_directory/data-1/hold node_index
  node_index=$(tidemark status --json --run-directory "$1/run" |
    python3 -c 'import json, sys; print(json.load(sys.stdin)["ranks"][1]["node"])')
  mkdir "$hold_directory"
  kill -KILL -- "-$(cat "$1/run/node-$node_index.pid")"
  wait_until 40 compgen -G "$hold_directory/*" || finish_test 2 "NOT REACHED: no replay"
  kill -USR1 "$(ls "$hold_directory")"
  rm -r "$hold_directory"
}

expected_signal_count=1
[ "$mode" = control ] && expected_signal_count=0
run_scenario $expected_signal_count program ""
finish_scenarios "a signal during the replay has lost the rank"
