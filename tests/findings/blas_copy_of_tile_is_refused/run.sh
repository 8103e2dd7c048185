#!/bin/bash
# OpenBLAS's scopy reads the rows of a tile. The control uses the reference BLAS.
source "$(dirname "$0")/../support/common.sh"
library=libopenblas.so.0
[[ $mode == control ]] && library=/usr/lib/x86_64-linux-gnu/blas/libblas.so.3
build_program "$source_directory/program.c"
start_job output --nodes 2 --workers 2 -- ./program "$library"
wait_for_job
cat output
((job_status == 77)) && finish_test 2 "NOT REACHED: $library is missing"
((job_status == 0)) && grep -q -x 'RESULT 1616' output && finish_test 0 "PASS: the rows were copied"
finish_test 1 "BUG: a program that passes only its tile to scopy ended with status $job_status"
