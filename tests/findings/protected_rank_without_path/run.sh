#!/bin/bash
# Rank 1 removes its working directory, which it also has open.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

for scenario in before_init after_init; do run_scenario '0 links, creation -1' program $scenario; done

finish_scenarios "a rank in a removed directory is lost"
