#!/bin/bash
# Rank 1 changes an unlinked file through /proc/self/fd.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

run_scenario '[new]' program write
run_scenario '[ol]' program truncate

finish_scenarios "the restored file lacks those changes"
