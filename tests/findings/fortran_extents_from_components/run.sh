#!/bin/bash
# Passes a component of an array of derived type as the extents and lower bounds of tdm_map_array.
# `control` wraps the same arguments in array constructors.
source "$(dirname "$0")/../support/common.sh"
mode=components
[ "$1" = control ] && mode=constructor
packages='tidemark-fortran' compile_program gfortran -O2 "$source_directory/solver.f90" -o solver
timeout 60 tidemark run --nodes 2 --workers 2 -- ./solver $mode >output </dev/null
status=$?
echo "Columns: lower bounds, extents, volume"
cat output
if [ $status = 0 ] && [ "$(wc -l <output)" = 2 ] && [ "$(cut -c9- output | uniq | wc -l)" = 1 ]; then
  finish_test 0 "PASS: the shared array has the requested bounds"
fi
finish_test 1 "BUG: the shared array has other bounds than requested; the job's status is $status"
