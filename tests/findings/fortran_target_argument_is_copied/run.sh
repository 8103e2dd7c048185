#!/bin/bash
# A procedure with a barrier gets heights(1:n, :), which the compiler may copy for a contiguous argument. The result must be
# correct, or the job must end with the line of the call. Without that attribute it must be correct. The control passes the whole array.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
sed 's/target, contiguous ::/target ::/' "$source_directory/program.f90" >target_only.f90
packages=tidemark-fortran compile_program gfortran -O1 target_only.f90 -o target_only
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.f90" -o contiguous
for program in target_only contiguous; do
  start_job $program.log --nodes 2 -- ./$program "$mode"
  wait_for_job
  cat $program.log
  if [[ $job_status == 1 && $program == contiguous && $mode == trigger ]] && ! grep -q '^RESULT' $program.log; then
    grep -q 'temporary copy.*At line 16 of file .*program.f90' $program.log && finish_test 0 "PASS: the copy ends the job with its line"
  fi
  ((job_status == 0)) || finish_test 2 "NOT REACHED: $program ended with status $job_status"
  [ "$(grep -c '^RESULT 8$' $program.log)" = 2 ] || finish_test 1 "BUG: a write was not visible after the barrier"
done
finish_test 0 "PASS: all writes were visible after the barrier"
