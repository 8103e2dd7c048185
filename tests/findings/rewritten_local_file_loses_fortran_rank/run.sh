#!/bin/bash
# A Fortran rank rewrites and reads a work file on its host's own disk in each step. Its node is killed between two steps.
# `run.sh control` kills it too, but the file is opened with status='replace' instead of the default.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.f90" -o solver
source "$support_directory/local_disks.sh"

open_status=unknown
[ "$mode" = control ] && open_status=replace
mode=trigger run_scenario '1 2 3 4' program $open_status

finish_scenarios "a rank was lost when it read a file that it had rewritten on its new host"
