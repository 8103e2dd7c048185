#!/bin/bash
# Rank 1 publishes a file with write, fsync, rename and close, or consumes one with open, unlink,
# read and close. Its node is killed after the close and before the next commit or output. `run.sh
# control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

run_scenario finished program rename
run_scenario finished program unlink

finish_scenarios "a protected, deterministic rank was lost with its node"
