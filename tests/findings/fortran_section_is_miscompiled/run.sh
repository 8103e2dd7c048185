#!/bin/bash
# gfortran 12 passes three forms of section wrongly, with any memory. Each must give the right sum, or an error with its line.
# The control passes other forms.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
export packages=tidemark-fortran

# Usage: check_form FORM RESULT_COUNT
check_form() {
  start_job job.log --nodes 2 --workers 1 -- ./program "$1"
  wait_for_job
  cat job.log
  [[ $1 == associate ]] && ((job_status != 0)) && grep -q 'At line [0-9]* of file' job.log && ! grep -q RESULT job.log && return
  ((job_status == 0)) || finish_test 2 "NOT REACHED: the job ended with status $job_status"
  [ "$(grep -c '^RESULT 4$' job.log)" = "$2" ] || finish_test 1 "BUG: status 0, but the form $1 has read other elements"
}

compile_program gfortran -O1 -cpp "$source_directory/program.f90" -o program
[[ $mode != control ]] || { check_form control 3; finish_test 0 "PASS: all sums are right"; }
check_form transfer 1
check_form associate 1
if gfortran -O1 -cpp -DHAS_POINTER_FORM "$source_directory/program.f90" $(pkg-config --cflags --libs "$packages") -o program 2>build.log; then
  check_form pointer 1
else
  grep 'would pass the first component' build.log || finish_test 2 "NOT REACHED: $(tail build.log)"
fi
finish_test 0 "PASS: each form gives the right sum or an error"
