#!/bin/bash
# Each host has its own copy of a file. Rank 1 clears its copy, its node is killed, and it reads the file on another host.
# `run.sh control` kills it too, but the rank clears the file with write().
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$source_directory/program.c" -o solver
source "$support_directory/local_disks.sh"
accepts_lost_rank=yes

scenarios=(O_TRUNC ftruncate mmap)
[ "$mode" = control ] && scenarios=(write)
for scenario in "${scenarios[@]}"; do
  for node in 0 1 2; do echo 7 >disk-$node/pending; done
  mode=trigger run_scenario 0 program "$scenario"
done

finish_scenarios "a rank has read contents that it had removed before its restart"
