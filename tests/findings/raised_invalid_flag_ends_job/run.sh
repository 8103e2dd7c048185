#!/bin/bash
# A program with a tiled array calls feraiseexcept(FE_INVALID). The control divides 0 by 0.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -lm
start_job output --nodes 2 --workers 2 -- ./program "$mode"
wait_for_job
cat output
((job_status == 0)) && finish_test 0 "PASS: both ranks have continued"
grep -q FE_INVALID output || finish_test 2 "NOT REACHED: the job ended with status $job_status"
finish_test 1 "BUG: a correct program ended with status $job_status"
