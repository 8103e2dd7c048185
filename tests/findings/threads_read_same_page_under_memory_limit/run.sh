#!/bin/bash
# Rank 0 only reads a 64 MiB array, of which its node can hold about 20 MiB, with 4 OpenMP threads.
# "control" reads the same rows in the same order with 1 thread.
source "$(dirname "$0")/../support/common.sh"
thread_count=4
[ "${1:-}" = control ] && thread_count=1
compile_program cc -O2 -fopenmp "$source_directory/read_rows.c" -o read_rows
for attempt in 1 2; do
  OMP_WAIT_POLICY=passive timeout -k 5 80 tidemark run --nodes 4 --memory-limit 64M --failure-timeout 30 \
    -- ./read_rows $thread_count > output.log 2>&1
  status=$?
  cat output.log
  grep -q '^initialized' output.log || finish_test 2 "NOT REACHED: the initialization failed with status $status"
  if grep -q 'uncommitted pages\|wrong sum' output.log; then
    finish_test 1 "BUG: an interval without any shared write ended the job for its uncommitted pages (status $status)"
  fi
  [ $status = 0 ] && grep -q 'correct sum' output.log || finish_test 2 "NOT REACHED: status $status"
done
finish_test 0 "PASS: the read-only interval finished with $thread_count thread(s)"
