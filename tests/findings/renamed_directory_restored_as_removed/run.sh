#!/bin/bash
# Rank 1 removes the directory `latest`, and renames its working directory to that name.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

for scenario in new_name replacement; do run_scenario present program $scenario; done

finish_scenarios "the rank continues in an empty, removed directory"
