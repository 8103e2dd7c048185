#!/bin/bash
# A second thread stores a clock reading in shared memory before each barrier that it calls. Node 1 is killed.
# `run.sh control` kills it too, but the reading stays private.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -D_GNU_SOURCE -pthread -fopenmp "$source_directory/program.c" -o program
export OMP_WAIT_POLICY=passive
kills_unprotected_rank=yes

scenario=shared
[ "$mode" = control ] && scenario=private
mode=trigger run_scenario 45 program $scenario
job_options=(--replication replay)
mode=trigger run_scenario 45 program $scenario

finish_scenarios "one crash lost a rank that had committed a second thread's clock reading"
