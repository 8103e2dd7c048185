#!/bin/bash
# Each rank has its host's copy of an input open. Another process overwrites the copy of rank 1, whose node is
# then killed. `run.sh control` overwrites the copy, and kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$source_directory/../equal_local_input_loses_rank/program.c" -o solver
source "$support_directory/local_disks.sh"
echo 7 | tee disk-{0,1,2}/input >/dev/null

script_mode=$mode
inject_fault() {
  echo 8 >disk-1/input
  [ "$script_mode" = control ] || (cd "$1" && kill_node 1)
}
accepts_lost_rank=yes
mode=trigger run_scenario 8 program preinstalled
finish_scenarios "the rank reads the old contents from another host's copy of its input"
