#!/bin/bash
# A Fortran rank writes a file on its host's own disk in each step. Its node is killed between two steps.
# libgfortran calls stat() before each open(). `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
require_commands gfortran
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/program.f90" -o solver
source "$support_directory/local_disks.sh"

for scenario in make_directory remove_file remove_pattern append; do
  rm -rf disk-?/* && mkdir disk-{0,1,2}/output
  expected_size=2
  [[ $scenario == append ]] && expected_size=8
  run_scenario $expected_size program $scenario
done

finish_scenarios "on another host, a Fortran rank could not open its output file, or got another size"
