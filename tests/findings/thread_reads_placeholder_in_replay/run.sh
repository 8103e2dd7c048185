#!/bin/bash
# Rank 1 opens an input, a second thread reads it, and the rank closes it and prints a line.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -pthread "$source_directory/program.c" -o program

for scenario in read_only read_write; do run_scenario 45 program $scenario; done

finish_scenarios "in a replay, a second thread reads an empty file instead of the input"
