#!/bin/bash
# A restarted node cannot write its pid file, whose path is a directory. The control omits that attempt.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/grid_steps.c"
job_timeout_seconds=120 health_deadline_seconds=60
start_job job.log --nodes 3 -- ./program 1000000 50000 65536
wait_until_healthy 3
kill_node 1
wait_until 30 grep -q 'evicted node 1' job.log || finish_test 2 "NOT REACHED: node 1 was not evicted"
if [[ $mode != control ]]; then
  rm run/node-1.pid && mkdir run/node-1.pid
  tidemark restart --run-directory run --node-index 1 2>error.log &&
    finish_test 1 "BUG: the command has status 0, but the node did not start"
  grep 'failed to start.*node-1.pid' error.log || { cat error.log; finish_test 1 "BUG: the error lacks the cause"; }
  rmdir run/node-1.pid && touch run/node-1.pid
fi
tidemark restart --run-directory run --node-index 1 || finish_test 1 "BUG: the restart without a fault has failed"
wait_until 40 grep -q 'node 1 joined' job.log || finish_test 1 "BUG: node 1 did not join"
finish_test 0 "PASS: the command's status is that of the node's start"
