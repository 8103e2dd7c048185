#!/bin/bash
# Another program renames a directory that rank 1 has entered or opened, and creates a new one at its path.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

accepts_lost_rank=yes
inject_fault() {
  mv "$data_directory/case" "$data_directory/case.old"
  mkdir "$data_directory/case"
  (cd "$1" && kill_node 1)
  sleep 0.5
}

for scenario in before_init after_init descriptor; do run_scenario present program $scenario; done

finish_scenarios "the rank continues in another directory"
