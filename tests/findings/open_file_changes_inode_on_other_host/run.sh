#!/bin/bash
# Each host has its own copy of an input file, which a Fortran rank keeps open. The node of rank 1 is killed.
# `run.sh control` kills it too, but the copies have the same inode number.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.f90" -o solver
source "$support_directory/local_disks.sh"

seq 6 >forcing.txt
copy_command=cp
[ "$mode" = control ] && copy_command=ln
for node in 0 1 2; do $copy_command forcing.txt disk-$node; done
mode=trigger run_scenario '1 2 3 4 5 6' program inquire

finish_scenarios "on another host, an open file has another inode number, and Fortran takes it for closed"
