#!/bin/bash
# A wrapper without LD_PRELOAD removes, overwrites or replaces the output of rank 1, whose node is killed. The job must keep
# all rows or report the loss. The control omits the kill. OMITS_OVERWRITE omits the overwrite that keeps the size.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/../k08_wrapper_runs_again/program.c"
export RESULT_FILE=result.csv

failure_count=0
setup_commands=('rm -f result.csv' 'cat ../header >result.csv' 'cp ../header new; mv new result.csv')
[[ -v OMITS_OVERWRITE ]] || setup_commands+=('head -c 20 ../header 1<>result.csv')
for setup_command in "${setup_commands[@]}"; do
  cd "$(mktemp -d -p "$work_directory")"
  echo step >../header
  start_job job.log --nodes 3 -- env -u LD_PRELOAD sh -c "[ \$TIDEMARK_RANK != 1 ] || { $setup_command; }; exec ../program"
  wait_until 30 grep -q waiting job.log || finish_test 2 "NOT REACHED: the job did not start"
  # The second header is larger than result.csv, so the check of sizes accepts it.
  printf '%-1000s\n' step >../header
  [ "$mode" = control ] || kill_node 1
  touch continue
  wait_for_job
  row_count=$(grep -cv step result.csv)
  echo "$setup_command: status $job_status, $row_count of 100 rows"
  ((job_status == 0 && row_count == 100)) || grep -q 'rank 1 is lost.*result.csv' job.log ||
    failure_count=$((failure_count + 1))
done
((failure_count == 0)) || finish_test 1 "BUG: $failure_count of ${#setup_commands[@]} jobs lost rows without an error that names the file"
finish_test 0 "PASS: no row was lost silently"
