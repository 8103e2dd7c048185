#!/bin/bash
# Two variants of the sections that gfortran 12 passes wrongly: `model%cells%depth` for a pointer argument, and the
# associate name of SELECT RANK for an explicit shape. Each must give the right sum or an error. The control passes a pointer.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
export packages=tidemark-fortran
forms=(pointer rank) wrong_forms=()
if ! gfortran -O1 -cpp -DHAS_POINTER_FORM "$source_directory/program.f90" $(pkg-config --cflags --libs "$packages") -o program; then
  compile_program gfortran -O1 -cpp "$source_directory/program.f90" -o program
  forms=(rank)
fi
[[ $mode != control ]] || forms=(control)
for form in "${forms[@]}"; do
  start_job job.log --nodes 2 --workers 1 -- ./program "$form"
  wait_for_job
  cat job.log
  ((job_status != 0)) && grep -q 'At line [0-9]* of file' job.log && continue
  ((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
  grep -qx 'RESULT 100' job.log || wrong_forms+=("$form")
done
((${#wrong_forms[@]} == 0)) || finish_test 1 "BUG: status 0, but these forms have read other elements: ${wrong_forms[*]}"
finish_test 0 "PASS: each form gives the right sum or an error"
