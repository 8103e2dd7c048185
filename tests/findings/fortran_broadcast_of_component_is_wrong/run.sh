#!/bin/bash
# Fortran broadcasts stations%speed as the manual says. The control broadcasts a copy of it with TRANSFER.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O2 "$source_directory/program.f90" -o program
start_job output --nodes 2 --workers 2 -- ./program "$mode"
wait_for_job
cat output
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has status $job_status"
grep -q -x 'RESULT 1 2 3 4' output || finish_test 1 "BUG: with status 0, rank 1 has received other values than 1 2 3 4"
finish_test 0 "PASS: rank 1 has received the speeds"
