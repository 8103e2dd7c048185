#!/bin/bash
# The wrapper of rank 0 writes a placeholder, which rank 1 replaces by a shorter result. The node of rank 0 is killed.
# The control omits the kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"

for placeholder in '0\n' 'no result yet\nthe job is running\n'; do
  cd "$(mktemp -d -p "$work_directory")"
  start_job job.log --nodes 3 -- sh -c '[ $TIDEMARK_RANK != 0 ] || printf "$0" >result; exec ../program' "$placeholder"
  wait_until 30 grep -q waiting job.log || finish_test 2 "NOT REACHED: the job did not start"
  [ "$mode" = control ] || kill_node 0
  touch continue
  wait_for_job
  cat job.log
  [[ $(<result) == 42 && $job_status == 0 ]] || finish_test 1 "BUG: the result is $(xargs <result), with status $job_status"
done
finish_test 0 "PASS: the result was kept"
