#!/bin/bash
# Counts the instructions of a stencil over associate names, with and without the options of tidemark-fortran.
# The control names the components instead.
source "$(dirname "$0")/../support/common.sh"
require_commands gfortran valgrind
packages=tidemark-fortran compile_program gfortran -O3 -fno-inline "$source_directory/program.f90" -o program
gfortran -O3 -fno-inline "$source_directory/program.f90" -o reference || finish_test 2 "NOT REACHED: the reference does not build"

# Usage: count_instructions EXECUTABLE
count_instructions() {
  valgrind -q --tool=callgrind --callgrind-out-file=counts --toggle-collect='*_MOD_smooth_*' \
    "$1" $([[ $mode == control ]] && echo components) | grep -qx 'RESULT 40000' && sed -n 's/^summary: //p' counts
}

actual_count=$(count_instructions ./program) reference_count=$(count_instructions ./reference)
echo "instructions: $actual_count with the plugin, $reference_count without"
((actual_count > 0 && reference_count > 0)) || finish_test 2 "NOT REACHED: no instruction count"
((actual_count * 10 <= reference_count * 12)) || finish_test 1 "BUG: the plugin adds more than 20% to the loop"
finish_test 0 "PASS: the plugin adds at most 20% to the loop"
