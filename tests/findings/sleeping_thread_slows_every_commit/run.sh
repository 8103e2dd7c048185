#!/bin/bash
# Measures releases per second before and after the start of a thread that only sleeps. No failure
# is injected. `control` starts no thread.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/solver.c" -o solver
timeout 80 tidemark run --nodes 3 --workers 3 -- ./solver "${1:-trigger}" >output </dev/null ||
  finish_test 2 "NOT REACHED: the job failed"
read -r first_rate second_rate <output
if ((second_rate * 20 < first_rate)); then
  finish_test 1 "BUG: the release rate fell from $first_rate/s to $second_rate/s"
fi
finish_test 0 "PASS: the release rate was $first_rate/s and then $second_rate/s"
