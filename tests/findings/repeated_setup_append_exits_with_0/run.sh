#!/bin/bash
# The node of rank 1 is killed before tdm_init_worker, and another process appends to the ranks' log meanwhile. The job must
# name that log and exit with 1 if, and only if, a line is repeated. The control omits the kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"

for scenario in flushed buffered later; do
  cd "$(mktemp -d -p "$work_directory")"
  start_job job.log --nodes 3 -- ../program $scenario
  wait_until 30 grep -q 'rank 1 waits' job.log || finish_test 2 "NOT REACHED: the job did not start"
  wait_until 30 tidemark status --run-directory run || finish_test 2 "NOT REACHED: the nodes do not answer"
  echo other >>runs.log
  [ "$mode" = control ] || kill_node 1
  touch continue
  wait_for_job
  cat job.log
  line_count=$(grep -c started runs.log)
  ((line_count == 3 && job_status == 0)) ||
    { ((line_count == 4 && job_status == 1)) && grep -q 'rank 1 .* repeated its appends to .*/runs.log' job.log; } ||
    finish_test 1 "BUG: $scenario: $line_count of 3 lines, with status $job_status"
done
finish_test 0 "PASS: only the repetition was reported"
