#!/bin/bash
# The module is built without the gfortran plugin, and a procedure with a barrier gets a section for a `contiguous` argument.
# The control passes the whole array.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran cmake
{ cmake -S "$(pkg-config --variable=includedir tidemark)/tidemark/fortran" -B build -DTIDEMARK_GFORTRAN_PLUGIN=OFF \
  -DCMAKE_BUILD_TYPE=None && cmake --build build && cmake --install build --prefix module; } >build.log 2>&1 ||
  finish_test 2 "NOT REACHED: the module does not build: $(tail build.log)"
PKG_CONFIG_PATH=$PWD/module/lib/pkgconfig packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.f90" -o program
start_job job.log --nodes 2 -- ./program "$mode"
wait_for_job
cat job.log
[ "$mode" = trigger ] && grep -q 'temporary copy' job.log && finish_test 0 "PASS: the copy ends the job with an error"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job ended with status $job_status"
[ "$(grep -c '^RESULT 8$' job.log)" = 2 ] || finish_test 1 "BUG: status 0, but a write was not visible after the barrier"
finish_test 0 "PASS: all writes were visible after the barrier"
