#!/bin/bash
# A rank without privileges writes a file that it has created with mode 0444, and its node fails.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/compared_jobs.sh"
compile_program cc -O1 "$source_directory/solver.c" -o solver -pthread
# Root ignores file modes unless it drops its capabilities.
if [ "$(id -u)" = 0 ]; then
  command -v setpriv >/dev/null || finish_test 2 "NOT REACHED: setpriv is missing"
  command_prefix=(setpriv --bounding-set=-all --inh-caps=-all)
fi

run_both_jobs
compare_jobs
