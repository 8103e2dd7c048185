#!/bin/bash
# A rank measures its processor time with getrusage(), and its node fails.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/compared_jobs.sh"
compile_program cc -O1 "$source_directory/solver.c" -o solver -pthread

run_both_jobs
compare_jobs
