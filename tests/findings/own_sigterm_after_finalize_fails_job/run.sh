#!/bin/bash
# The ranks of a healthy job send themselves SIGTERM after finalizing. `run.sh control` sends no signal.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -lrt

for scenario in "phases handler raise" "phases handler kill" "phases handler timer" "auto handler timer" "auto sigwait timer"; do
  read -r restart_mode receiver sender <<<"$scenario"
  [[ $mode == control ]] && sender=none
  start_job output --nodes 2 --restart "$restart_mode" -- ./program "$receiver" "$sender"
  wait_for_job
  cat output
  [[ $job_status == 0 && $(grep -cx finished output) == 2 ]] ||
    finish_test 1 "BUG: '$scenario' has the status $job_status, or not one line per rank"
done
finish_test 0 "PASS: each job exited with 0"
