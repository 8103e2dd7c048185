#!/bin/bash
# A program enables the trap of FE_INVALID after it has mapped a tiled array. The control enables it before.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -lm
start_job output --nodes 2 --workers 2 -- ./program "$mode"
wait_for_job
cat output
((job_status == 0)) && finish_test 1 "BUG: the trap did not stop the program, which ended with status 0"
grep -q 'FE_INVALID\|Floating point exception' output || finish_test 2 "NOT REACHED: status $job_status"
finish_test 0 "PASS: the invalid operation has ended the job"
