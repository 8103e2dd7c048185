#!/bin/bash
# A rank compares undeclared cells while it masks FE_INVALID, and then divides 0 by 0. The control does not divide.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -lm
start_job output --nodes 2 --workers 2 -- ./program "$mode"
wait_for_job
cat output
if ((job_status == 0)); then
  grep -q -x 'RESULT 2079 of 2079' output || finish_test 1 "BUG: a wrong count with status 0"
else
  grep -q FE_INVALID output || finish_test 2 "NOT REACHED: the job ended with status $job_status"
fi
finish_test 0 "PASS: the job had no wrong count with status 0"
