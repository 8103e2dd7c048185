#!/bin/bash
# Rank 1 has a read-only shared mapping of a writable descriptor, and makes it writable after its restart.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

run_scenario new program shared

finish_scenarios "the restored mapping cannot become writable"
