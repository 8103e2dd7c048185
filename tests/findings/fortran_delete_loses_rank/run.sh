#!/bin/bash
# In each step, a Fortran rank deletes its local file if that exists, and writes a new one. Its node is killed.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/../fortran_open_of_lost_file/program.f90" -o solver
source "$support_directory/local_disks.sh"

mkdir disk-{0,1,2}/output
run_scenario 2 program delete_at_close

finish_scenarios "a Fortran rank was lost when it deleted its local file"
