#!/bin/bash
# A rank creates a POSIX semaphore, and its node is killed before its next commit. It must continue if it has unlinked
# the semaphore at once, as Numba does at its first parallel loop. Otherwise it must have reported that it is unprotected.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

expected_result="8 1"
[ "$mode" = control ] && expected_result="8 0"
run_scenario "$expected_result" program private
accepts_unprotected_rank=yes run_scenario "8 0" program named
accepts_unprotected_rank=yes run_scenario "8 0" program shared
finish_scenarios "the protection of a rank does not depend on whether its new semaphore is private"
