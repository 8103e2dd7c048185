#!/bin/bash
# Rank 1 writes a second thread's random number to shared memory and to a file. Its node is killed before the next commit.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

run_scenario '0 wrong, 0 early' program lock
run_scenario '0 wrong, 0 early' program split
job_options=(--replication replay)
run_scenario '0 wrong, 0 early' program lock
finish_scenarios "the rank has not continued with its uncommitted writes"
