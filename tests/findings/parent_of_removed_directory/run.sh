#!/bin/bash
# Rank 1 removes its working directory, and later leaves it with chdir("..").
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

run_scenario present program parent

finish_scenarios "the rank continues in /tmp"
