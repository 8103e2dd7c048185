#!/bin/bash
# A Python script without a wrapper is found through PATH, or merges its streams, and the node of rank 1 is killed.
# `run.sh control` kills it too, but the command is ./solver and the streams stay separate.
source "$(dirname "$0")/../support/common.sh"
select_python
export PATH=$PWD/bin:$PATH CONTINUE_PATH=continue
install -D "$source_directory/program.py" bin/solver
failure_count=0

# Usage: run_job COMMAND SCENARIO
run_job() {
  mkdir "$work_directory/$2" && cd "$work_directory/$2" && cp ../bin/solver .
  start_job output --nodes 3 --workers 3 -- "$1" "$2"
  wait_until 40 grep -q ready output || finish_test 2 "NOT REACHED: $2 did not reach the marker"
  kill_node 1
  touch continue
  wait_for_job
  echo "$2: exit status $job_status, $(grep result: output)"
  grep -qx 'result: 100 rows' output && ((job_status == 0)) || failure_count=$((failure_count + 1))
}

if [ "$mode" = control ]; then
  run_job ./solver relative_path
else
  run_job solver search_path
  run_job ./solver merged_streams
fi
((failure_count == 0)) || finish_test 1 "BUG: the code before the import has run again, and has removed the results"
finish_test 0 "PASS: the result has all rows"
