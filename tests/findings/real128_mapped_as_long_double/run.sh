#!/bin/bash
# A Fortran rank stores real128 values, and a Python rank maps the array as numpy.float128.
# `control` maps it as numpy.complex128, another 16-byte type, which is refused.
source "$(dirname "$0")/../support/common.sh"
select_python_with_wheel
element_type=float128
[ "$1" = control ] && element_type=complex128
packages='tidemark-fortran' compile_program gfortran "$source_directory/writer.f90" -o writer
timeout 50 tidemark run --nodes 2 --workers 2 -- \
  bash -c 'if [ $TIDEMARK_RANK = 0 ]; then exec ./writer; else exec "$@"; fi' wrapper \
  "$python" "$source_directory/reader.py" $element_type >output </dev/null ||
  finish_test 2 "NOT REACHED: the job failed"
cat output
if grep -q '^refused\|^values \[1.5, 2.25, -1000.0\]' output; then
  finish_test 0 "PASS: the other element type was refused, or its values are those written"
fi
finish_test 1 "BUG: the mapping succeeded, and its values are not [1.5, 2.25, -1000.0]"
