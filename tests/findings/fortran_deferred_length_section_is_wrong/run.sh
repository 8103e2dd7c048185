#!/bin/bash
# TRANSFER of a section of an array with a deferred length. In the control, the length is fixed.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.f90" -o program
start_job job.log --nodes 2 --workers 1 -- ./program $([[ $mode == control ]] && echo fixed)
wait_for_job
head -n 5 job.log
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
grep -qx 'RESULT efghijkl' job.log || finish_test 1 "BUG: status 0, but the result has other names"
finish_test 0 "PASS: the result is right"
