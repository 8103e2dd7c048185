#!/bin/bash
# Each host has its own disk at `local`. Its one rank writes and closes a file there, whose size depends on the rank.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -pthread "$source_directory/program.c" -o solver
source "$support_directory/local_disks.sh"
accepts_lost_rank=yes

for scenario in stat before_init thread; do run_scenario '1|2|3' program $scenario; done

finish_scenarios "the restored rank sees another rank's file"
