#!/bin/bash
# Each rank has a thread that has blocked all signals before tdm_init_worker. Node 1 is killed.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

expected_result="10 1"
[ "$mode" = control ] && expected_result="10 0"
run_scenario "$expected_result" program semaphore
run_scenario "$expected_result" program sigwait
finish_scenarios "a thread that blocks signals has left its rank unprotected"
