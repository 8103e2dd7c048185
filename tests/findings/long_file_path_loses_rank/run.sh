#!/bin/bash
# Rank 1 has a file open in a subdirectory whose path exceeds PATH_MAX, and its node is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/../long_working_directory/program.c" -o program

run_scenario 'first second' program subdirectory
finish_scenarios "a rank with an open file beyond PATH_MAX does not continue"
