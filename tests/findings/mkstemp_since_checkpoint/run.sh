#!/bin/bash
# Rank 1 has used mkstemp, mkdtemp or a Fortran scratch unit since its last checkpoint, and has
# finished with it. Its node is killed after the next barrier. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program
packages=tidemark-fortran compile_program gfortran "$source_directory/program.f90" -o fortran_program

run_scenario finished program mkstemp
run_scenario finished program mkdtemp
run_scenario finished fortran_program fortran_scratch_unit

finish_scenarios "a protected, deterministic rank was lost with its node"
