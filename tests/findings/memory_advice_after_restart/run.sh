#!/bin/bash
# Rank 1 has a page with MADV_WIPEONFORK, and later forks.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

for scenario in before_init after_init; do run_scenario 'the child reads 0' program $scenario; done

finish_scenarios "a restart resets MADV_WIPEONFORK"
