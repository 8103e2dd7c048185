#!/bin/bash
# Rank 1 works in a subdirectory, leaves it, and removes or renames it. Its node is killed after the
# next barrier. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

run_scenario finished program rename
run_scenario finished program remove

finish_scenarios "a protected, deterministic rank was lost with its node"
