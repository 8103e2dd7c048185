#!/bin/bash
# Rank 1 closes a file, which another program then overwrites or removes.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

inject_fault() {
  if [ "$expected" = absent ]; then rm "$data_directory/state"; else printf consumed >"$data_directory/state"; fi
  (cd "$1" && kill_node 1)
  sleep 0.5
}

if [ "$mode" = control ]; then
  run_scenario produced program write
else
  for scenario in write write_run truncation; do run_scenario consumed program $scenario; done
  run_scenario absent program write
fi

finish_scenarios "a restart repeats an output to a file that the rank has closed"
