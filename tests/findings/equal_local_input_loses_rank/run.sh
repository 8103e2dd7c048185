#!/bin/bash
# A subprocess of each rank copies the same input to its host's own disk, and the rank opens that copy.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$source_directory/program.c" -o solver
source "$support_directory/local_disks.sh"
echo 7 >input

run_scenario 7 program copied
finish_scenarios "a rank does not continue with another host's equal copy of its input"
