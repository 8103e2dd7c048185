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
if [ "$exit_status" != 0 ] && [ "$exit_status" != 124 ] && grep -q "rank 1 is not protected" faulted/stderr_before_failure; then
  finish_test 0 "PASS: rank 1 was reported as not protected before the failure"
fi
compare_jobs
