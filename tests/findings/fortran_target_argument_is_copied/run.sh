#!/bin/bash
# A procedure with a barrier gets heights(1:n, :), which the compiler may copy for a contiguous argument. As fortran.md says,
# -fcheck=array-temps must report any such copy, and the result without that attribute must be correct. The control passes the whole array.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
sed 's/target, contiguous ::/target ::/' "$source_directory/program.f90" >target_only.f90
packages=tidemark-fortran compile_program gfortran -O1 target_only.f90 -o target_only
packages=tidemark-fortran compile_program gfortran -O1 -fcheck=array-temps "$source_directory/program.f90" -o contiguous
for program in target_only contiguous; do
  start_job $program.log --nodes 2 -- ./$program "$mode"
  wait_for_job
  cat $program.log
  ((job_status == 0)) || finish_test 2 "NOT REACHED: $program ended with status $job_status"
done
has_correct_result() { [ "$(grep -c '^RESULT 8$' "$1")" = 2 ]; }
has_correct_result target_only.log || finish_test 1 "BUG: a write was not visible after the barrier"
has_correct_result contiguous.log || grep -q 'array temporary was created' contiguous.log ||
  finish_test 1 "BUG: the compiler has made a copy without reporting it"
finish_test 0 "PASS: the documented declaration and check work"
