#!/bin/bash
# An associate name reads a component of an array that PACK has allocated. In the control, ALLOCATE does.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O1 -fno-inline "$source_directory/program.f90" -o program
start_job job.log --nodes 2 --workers 1 -- ./program $([[ $mode == control ]] && echo allocate)
wait_for_job
head -n 5 job.log
((job_status == 0)) || finish_test 1 "BUG: a correct program has ended with status $job_status"
grep -qx 'RESULT 1.0 2.0 3.0' job.log || finish_test 1 "BUG: status 0, but the result is wrong"
finish_test 0 "PASS: the result is right"
