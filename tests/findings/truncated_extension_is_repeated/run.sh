#!/bin/bash
# Rank 1 extends a file, which another program truncates before the rank's next call.
# The node of rank 1 is killed. `run.sh control` kills no node and truncates nothing.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

inject_fault() {
  : >"$data_directory/queue"
  (cd "$1" && kill_node 1)
  sleep 0.5
}

if [ "$mode" = control ]; then run_scenario '7 bytes' program queue; else run_scenario '0 bytes' program queue; fi

finish_scenarios "a restart repeats a write that another program has consumed"
