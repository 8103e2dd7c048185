#!/bin/bash
# gfortran 12 passes three forms of section wrongly, with any memory. The control passes other forms.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.f90" -o program
start_job job.log --nodes 2 --workers 1 -- ./program "$mode"
wait_for_job
cat job.log
((job_status == 0)) || finish_test 2 "NOT REACHED: the job ended with status $job_status"
[ "$(grep -c '^RESULT 4$' job.log)" = 3 ] || finish_test 1 "BUG: status 0, but a procedure has read other elements"
finish_test 0 "PASS: all sums are right"
