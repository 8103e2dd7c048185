#!/bin/bash
# The wrapper of rank 0 renames an earlier job's result and writes a new header. Rank 1 appends the rows, and the node of
# rank 0 is killed. The control omits the kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/../k08_wrapper_runs_again/program.c"
export RESULT_FILE=out/result.csv

# Usage: check_rotation COMMANDS PATH_OF_THE_EARLIER_RESULT
check_rotation() {
  cd "$(mktemp -d -p "$work_directory")"
  mkdir out && echo earlier >$RESULT_FILE
  start_job job.log --nodes 3 -- sh -ec "if [ \$TIDEMARK_RANK = 0 ]; then $1; echo step >$RESULT_FILE; : >ready; fi
    until [ -e ready ]; do sleep 0.01; done; exec ../program"
  wait_until 30 grep -q waiting job.log || finish_test 2 "NOT REACHED: the job did not start"
  [ "$mode" = control ] || kill_node 0
  touch continue
  wait_for_job
  cat job.log
  { echo step; seq 0 99; } | cmp - $RESULT_FILE && [[ $(<"$2") == earlier && $job_status == 0 ]] ||
    finish_test 1 "BUG: $1: $(wc -l <$RESULT_FILE) of 101 rows, and $(wc -l <"$2") of 1 in $2, with status $job_status"
}
check_rotation 'mv out/result.csv old.csv' old.csv
check_rotation 'mv out/result.csv moved.csv; gzip moved.csv; gunzip moved.csv; [ -e old.csv ] || cp moved.csv old.csv; rm moved.csv' old.csv
check_rotation 'rm -rf old; mv out old; mkdir out' old/result.csv
check_rotation 'mv out old; mkdir out' old/result.csv
finish_test 0 "PASS: no row was lost"
