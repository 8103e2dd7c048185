#!/bin/bash
# Two forms of argument that gfortran 12 passes wrongly, also with the plugin. The control passes the selector itself.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
forms=(contiguous complex_part) wrong_forms=()
[[ $mode != control ]] || forms=(control)
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.F90" -o program
for form in "${forms[@]}"; do
  if [[ $form == complex_part ]] && ! gfortran -O1 -DWITH_COMPLEX_PART "$source_directory/program.F90" -o program \
    $(pkg-config --cflags --libs tidemark-fortran) 2>compiler.log; then
    grep -q 'gfortran would pass' compiler.log && continue
    finish_test 2 "NOT REACHED: the program does not build"
  fi
  start_job job.log --nodes 2 --workers 1 -- ./program "$form"
  wait_for_job
  cat job.log
  ((job_status != 0)) && grep -q 'associate name' job.log && continue
  ((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
  grep -qx 'RESULT 32' job.log || wrong_forms+=("$form")
done
((${#wrong_forms[@]} == 0)) || finish_test 1 "BUG: status 0, but these forms have read other elements: ${wrong_forms[*]}"
finish_test 0 "PASS: each form gives the right sum or is refused"
