#!/bin/bash
# A pointer to a component goes on to an assumed-shape argument. In the control, it points to a plain array.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.f90" -o program
start_job job.log --nodes 2 --workers 1 -- ./program $([[ $mode == control ]] && echo plain)
wait_for_job
cat job.log
((job_status != 0)) && grep -q 'At line [0-9]* of file' job.log && finish_test 0 "PASS: an error names the line"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
grep -qx 'RESULT 50' job.log || finish_test 1 "BUG: status 0, but the procedure has read other elements"
finish_test 0 "PASS: the sum is right"
