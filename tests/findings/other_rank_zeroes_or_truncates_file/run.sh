#!/bin/bash
# Rank 1 extends a file by one record per barrier. After a barrier, rank 0 zeroes or truncates
# records and syncs. After another barrier, the node of rank 1 is killed. `run.sh control` kills no
# node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

run_scenario '1 2 0 4' program zero
run_scenario '1 2' program truncate

finish_scenarios "the replay of rank 1 reverted rank 0's later change of the file"
