#!/bin/bash
# A second thread of each rank installs a seccomp filter that allows all calls, and keeps running. The node of rank 1 is killed.
# `run.sh control` kills it too, but that thread installs no filter.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

scenario=filtered
[ "$mode" = control ] && scenario=unfiltered
kills_unprotected_rank=yes mode=trigger run_scenario finished program $scenario
finish_scenarios "one crash ends a job whose second thread has a seccomp filter"
