#!/bin/bash
# Rank 1 writes a file on its host's own disk, its node is killed, and it reads the file on another host.
# `run.sh control` kills it too, but every host has the directory, and the rank neither renames it nor starts a subprocess.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o solver
source "$support_directory/local_disks.sh"
accepts_lost_rank=yes

scenarios=(new_directory subprocess_before_write subprocess_before_read renamed_directory second_thread)
[ "$mode" = control ] && scenarios=(plain)
for scenario in "${scenarios[@]}"; do
  rm -rf disk-?/state
  [ "$scenario" = new_directory ] || mkdir disk-{0,1,2}/state
  mode=trigger run_scenario 42 program "$scenario"
done

finish_scenarios "a rank has continued without its own file, and the job has a wrong result"
