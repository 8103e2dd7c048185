#!/bin/bash
# The wrapper of rank 1 empties a file, appends its program's exit status and reads it. Only that program is killed.
# The control omits the kill. With ACCEPTS_ERROR, a job that names the file and exits with 1 passes too.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/../k08_wrapper_runs_again/program.c"
export RESULT_FILE=result.csv
start_job job.log --nodes 3 -- sh -c '[ $TIDEMARK_RANK = 1 ] || exec ./program
  : >status; ./program & echo $! >program.pid; wait $!; status=$?; echo $status >>status; cat status; exit $status'
wait_until 30 grep -q waiting job.log && wait_until 30 test -s program.pid || finish_test 2 "NOT REACHED: the job did not start"
[ "$mode" = control ] || kill -KILL "$(cat program.pid)"
touch continue
wait_for_job
cat job.log
[[ -v ACCEPTS_ERROR && $job_status == 1 ]] && grep -q 'has read .*/status, ' job.log &&
  finish_test 0 "PASS: the job reported the file"
[[ $(cat status) == 0 && $job_status == 0 ]] ||
  finish_test 1 "BUG: the file has the lines $(xargs <status), with status $job_status"
finish_test 0 "PASS: the file has only the last status"
