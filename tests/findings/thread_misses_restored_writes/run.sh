#!/bin/bash
# A node crashes after its rank has printed a line, with uncommitted writes and computing threads. The control has no crash.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
start_job job.log --nodes 3 --workers 3 -- ./program
wait_until 40 grep -q STARTED job.log || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
if [[ $mode != control ]]; then
  node_pid=$(cat run/node-1.pid)
  kill_node 1
  wait_until 20 test ! -e "/proc/$node_pid"
fi
touch continue
wait_for_job
cut -c 1-250 job.log
((job_status == 0)) || finish_test 1 "BUG: the job has status $job_status"
(($(grep -cx 'WRONG CELLS 0' job.log) == 3)) || finish_test 1 "BUG: a thread has read zeros instead of the rank's own writes, with status 0"
finish_test 0 "PASS: every thread has read the rank's own writes"
