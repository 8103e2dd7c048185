#!/bin/bash
# Each host has its own disk at `local`. Its one rank writes a scratch file there, and opens it for reading.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o solver
source "$support_directory/local_disks.sh"
accepts_lost_rank=yes

run_scenario '100|101|102' program scratch
cat job-1/messages

finish_scenarios "the restored rank reads another rank's scratch file"
