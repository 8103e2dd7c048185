#!/bin/bash
# A second thread of each rank installs a seccomp filter that allows all calls. The node of rank 1 is killed.
# `run.sh control` kills it too, but the initial thread installs the filter.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

scenario=second_thread
[ "$mode" = control ] && scenario=initial_thread
kills_unprotected_rank=yes mode=trigger run_scenario finished program $scenario
finish_scenarios "one crash ends a job whose second thread has installed a seccomp filter"
