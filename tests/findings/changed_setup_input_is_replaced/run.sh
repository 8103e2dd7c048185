#!/bin/bash
# A subprocess of each rank copies an input to its host's own disk, and the rank opens that copy. The node of
# rank 1 is killed, and another host's copy must not replace its own. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$source_directory/../equal_local_input_loses_rank/program.c" -o solver
source "$support_directory/local_disks.sh"
echo 7 >input

accepts_lost_rank=yes
run_scenario 7 program written
[ "$(cat disk-[02]/input)" = $'7\n7' ] || finish_test 1 "BUG: the rank has written to another host's file"

script_mode=$mode
inject_fault() {
  echo 8 | tee "${changed_paths[@]}" >/dev/null
  [ "$script_mode" = control ] || (cd "$1" && kill_node 1)
}
changed_paths=(disk-1/input)
mode=trigger run_scenario 8 program copied
mode=trigger run_scenario 8 program after_init
changed_paths=(disk-0/input disk-2/input)
mode=trigger run_scenario 7 program different
finish_scenarios "the rank reads other contents from another host's copy of its input"
