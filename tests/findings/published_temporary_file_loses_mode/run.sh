#!/bin/bash
# Rank 1 writes an O_TMPFILE file with mode 0644, and later gives it a name.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

run_scenario 644 program link
run_scenario 664 program fchmod
run_scenario 640 program chmod

finish_scenarios "the output has mode 0600"
