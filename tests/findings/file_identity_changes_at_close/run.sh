#!/bin/bash
# Rank 1 has a local input open when its node is killed. It then opens the input again, and closes the first unit.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.f90" -o solver
source "$support_directory/local_disks.sh"

for node in 0 1 2; do seq 3 >disk-$node/input; done
run_scenario T program two_units

finish_scenarios "the inode number of an open file has changed, so inquire takes the file for closed"
