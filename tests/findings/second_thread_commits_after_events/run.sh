#!/bin/bash
# Other threads than the initial one commit after sleeps and clock readings. Node 1 is killed, except in `run.sh control`.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -D_GNU_SOURCE -pthread -fopenmp "$source_directory/program.c" -o program
export OMP_WAIT_POLICY=passive
kills_unprotected_rank=yes

for replication in diffs replay; do
  job_options=(--replication $replication)
  for scenario in single dedicated; do run_scenario 1 program $scenario; done
done
finish_scenarios "one crash lost a rank that commits on a second thread"
