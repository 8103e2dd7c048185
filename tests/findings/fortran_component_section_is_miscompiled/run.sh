#!/bin/bash
# Two forms of a component section that gfortran 12 passes wrongly, and that the plugin must repair or refuse. The control passes a pointer.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
export packages=tidemark-fortran
forms=(polymorphic associate) wrong_forms=()
if ! gfortran -O1 -cpp -DHAS_POLYMORPHIC_FORM "$source_directory/program.f90" $(pkg-config --cflags --libs "$packages") -o program 2>compiler.log; then
  grep 'to this polymorphic argument' compiler.log || finish_test 2 "NOT REACHED: $(<compiler.log)"
  compile_program gfortran -O1 -cpp "$source_directory/program.f90" -o program
  forms=(associate)
fi
[[ $mode != control ]] || forms=(control)
for form in "${forms[@]}"; do
  start_job job.log --nodes 2 --workers 1 -- ./program "$form"
  wait_for_job
  cat job.log
  ((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
  grep -qx 'RESULT 50' job.log || wrong_forms+=("$form")
done
((${#wrong_forms[@]} == 0)) || finish_test 1 "BUG: status 0, but these forms have read other elements: ${wrong_forms[*]}"
finish_test 0 "PASS: each form gives the right sum or an error"
