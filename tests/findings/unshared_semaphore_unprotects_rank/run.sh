#!/bin/bash
# A rank has a POSIX semaphore. It must be protected, and is then killed, only if no other process can
# access that.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

expected_result="4 1"
[ "$mode" = control ] && expected_result="4 0"
run_scenario "$expected_result" program unshared
accepts_unprotected_rank=yes run_scenario "4 0" program named
accepts_unprotected_rank=yes run_scenario "4 0" program shared
finish_scenarios "the protection of a rank does not depend on whether its semaphore is shared"
