#!/bin/bash
# Each host has a copy of an input on its own disk, which a Fortran program opens without ACTION, and so with O_RDWR.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
packages=tidemark-fortran compile_program gfortran -O1 "$source_directory/solver.f90" -o solver
source "$support_directory/local_disks.sh"
for node in 0 1 2; do seq 100000 >disk-$node/input; done

for scenario in before_init after_init; do
  run_scenario 5000050001 program $scenario
  [ "$mode" = control ] || grep -q 'evicted node 1' job-$job_count/messages || finish_test 2 "NOT REACHED: rank 1 did not restart"
done

finish_scenarios "the rank does not continue with the other host's copy of its input"
