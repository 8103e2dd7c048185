#!/bin/bash
# A procedure with a barrier gets heights(1:n, :) as a target, contiguous argument. The control passes the whole array.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.f90" -o program
start_job job.log --nodes 2 -- ./program "$mode"
wait_for_job
cat job.log
((job_status == 0)) || finish_test 2 "NOT REACHED: the job ended with status $job_status"
[ "$(grep -c '^RESULT 8$' job.log)" = 2 ] && finish_test 0 "PASS: both ranks read all writes"
finish_test 1 "BUG: a write was not visible after the barrier"
