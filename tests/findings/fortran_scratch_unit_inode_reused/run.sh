#!/bin/bash
# Rank 1 has an unlinked file, and tells its files apart by device and inode, as libgfortran does.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

for scenario in before_init after_init; do run_scenario "0 changed, 0 reused" program $scenario; done

finish_scenarios "an open file changes its identity, or shares it with a new file"
