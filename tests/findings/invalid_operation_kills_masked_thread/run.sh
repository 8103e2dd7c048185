#!/bin/bash
# A thread that blocks all signals compares a NaN of its own while a tiled array is mapped. The control blocks none.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
start_job output --nodes 2 --workers 2 -- ./program "$mode"
wait_for_job
cat output
((job_status == 0)) && [ "$(grep -c -x 'RESULT dry' output)" = 2 ] && finish_test 0 "PASS: both ranks have continued"
finish_test 1 "BUG: a correct program ended with status $job_status"
