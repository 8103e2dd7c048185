#!/bin/bash
# A subprocess of each rank copies the same input to its host's own disk, and the rank opens that copy.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$source_directory/program.c" -o solver
source "$support_directory/local_disks.sh"
echo 7 >input

run_scenario 7 program copied
run_scenario 7 program after_init
((failure_count == 0)) || finish_test 1 "BUG: a rank does not continue with another host's equal copy of its input"

# The rank must not read a copy that changes after the restore has accepted it.
accepts_lost_rank=yes
inject_fault() {
  (cd "$1" && kill_node 1)
  wait_until 45 grep -qx restarted "$1/output" || finish_test 1 "BUG: rank 1 does not restart"
  sleep 1 # The file system may store modification times in whole seconds.
  echo 8 | tee disk-[02]/input >/dev/null
}
run_scenario 7 program changed_later
finish_scenarios "the rank reads a copy that has changed since the restore"
