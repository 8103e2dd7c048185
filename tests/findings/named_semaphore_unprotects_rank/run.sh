#!/bin/bash
# Each rank has a named POSIX semaphore that no other process opens. The node of rank 1 is killed.
# `run.sh control` kills it too, but the ranks have removed the names.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/../unshared_semaphore_unprotects_rank/program.c" -o program

scenario=named
[ "$mode" = control ] && scenario=unshared
kills_unprotected_rank=yes mode=trigger run_scenario "4 1" program $scenario
finish_scenarios "one crash ends a job whose semaphores no other process shares"
