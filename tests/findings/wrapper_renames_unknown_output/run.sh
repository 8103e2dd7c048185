#!/bin/bash
# The wrapper of rank 0 renames an old result and keeps the new one open beside its program. Its node is killed. The control omits the kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/../k08_wrapper_runs_again/program.c"
export RESULT_FILE=result.csv
start_job job.log --nodes 3 -- sh -c '[ $TIDEMARK_RANK != 0 ] || { mv result.csv old.csv; exec 3>>result.csv; echo step >&3; }
  until [ -s result.csv ]; do sleep 0.01; done; (exec ./program 3>&-); exit'
wait_until 30 grep -q waiting job.log || finish_test 2 "NOT REACHED: the job did not start"
[ "$mode" = control ] || kill_node 0
touch continue
wait_for_job
{ echo step; seq 0 99; } | cmp - result.csv && ((job_status == 0)) ||
  finish_test 1 "BUG: $(wc -l <result.csv) of 101 rows, with status $job_status"
finish_test 0 "PASS: no row was lost"
