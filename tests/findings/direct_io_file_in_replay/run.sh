#!/bin/bash
# Rank 1 extends a file that it has opened with O_DIRECT, by one aligned block per barrier. Its node
# is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

run_scenario 16384 program direct

finish_scenarios "a protected, deterministic rank was lost with its node"
