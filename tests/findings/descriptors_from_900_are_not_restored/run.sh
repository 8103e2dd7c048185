#!/bin/bash
# Rank 1 has 950 open files, and must be reported as unprotected until it closes them.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

accepts_unprotected_rank=yes run_scenario 950 program before_init
accepts_unprotected_rank=yes run_scenario 950 program after_init
run_scenario 950 program closed
[ "$(grep -c 'node 1' job-3/messages)" != 0 ] || [ "$mode" = control ] || finish_test 1 "BUG: the rank stays unprotected"

finish_scenarios "a rank with descriptors from 900 counts as protected, and loses them"
