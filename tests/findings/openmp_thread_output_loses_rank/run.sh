#!/bin/bash
# The threads of rank 1 print in a critical section. Its node is killed before the next commit.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -fopenmp "$source_directory/program.c" -o program
export OMP_WAIT_POLICY=passive

expected=$(for index in 0 1 2 3 4 5 6 7 8; do echo "$index by thread $((index % 3))"; done | paste -sd '|')
run_scenario "$expected" program thread
run_scenario "$expected" program initial
# A replay that prints other bytes must not continue. With diffs, RDTSC is no event.
job_options=(--replication diffs)
[[ $mode == control ]] || accepts_lost_rank=yes run_scenario none program changed
[[ $mode == control ]] || grep -q 'of an OpenMP thread has other data' job-3/messages || ((++failure_count))
finish_scenarios "a line of an OpenMP thread has lost the rank, or has not appeared once"
