#!/bin/bash
# Two forms of a component section that gfortran 12 passes wrongly, also with the plugin. The control passes a pointer.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.f90" -o program
forms=(polymorphic associate) wrong_forms=()
[[ $mode != control ]] || forms=(control)
for form in "${forms[@]}"; do
  start_job job.log --nodes 2 --workers 1 -- ./program "$form"
  wait_for_job
  cat job.log
  ((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
  grep -qx 'RESULT 50' job.log || wrong_forms+=("$form")
done
((${#wrong_forms[@]} == 0)) || finish_test 1 "BUG: status 0, but these forms have read other elements: ${wrong_forms[*]}"
finish_test 0 "PASS: each form gives the right sum"
