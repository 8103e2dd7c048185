#!/bin/bash
# A Fortran procedure that uses ieee_arithmetic divides 0 by 0 in its tile. The control does not use that module.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran
options=()
[[ $mode == control ]] && options=(-DCONTROL)
packages=tidemark-fortran compile_program gfortran -O1 "${options[@]}" "$source_directory/program.F90" -o program
start_job output --nodes 2 --workers 2 -- ./program
wait_for_job
cat output
((job_status == 0)) && [ "$(grep -c -x 'RESULT 0' output)" = 2 ] && finish_test 0 "PASS: both ranks have continued"
finish_test 1 "BUG: a correct program ended with status $job_status"
