#!/bin/bash
# A second thread calls the barriers while the initial one computes. The node of rank 1 is killed.
# `run.sh control` kills it too, but the initial thread waits in pthread_join.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

scenario=computing
[ "$mode" = control ] && scenario=waiting
kills_unprotected_rank=yes mode=trigger run_scenario finished program $scenario
finish_scenarios "one crash ends a job whose second thread synchronizes while the initial one computes"
