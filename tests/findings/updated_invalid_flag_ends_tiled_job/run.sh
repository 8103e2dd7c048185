#!/bin/bash
# A correct program with a tiled array calls feupdateenv after 0 / 0, or ilogb of NaN. The control sets TDM_ALLOW_INVALID_OPERATIONS.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -lm
failures=
for function in feupdateenv ilogb; do
  start_job output --nodes 2 --workers 2 -- ./program $function "$mode"
  wait_for_job
  cat output
  ((job_status == 0)) && continue
  grep -q TDM_ALLOW_INVALID_OPERATIONS output || finish_test 2 "NOT REACHED: the job has ended with $job_status"
  failures+=" $function"
done
[[ -z $failures ]] || finish_test 1 "BUG: a correct program has ended at$failures"
finish_test 0 "PASS: both ranks have continued"
