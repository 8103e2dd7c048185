#!/bin/bash
# After a restart, a rank signals a process ID that it has known since its start, and that may now be any process's.
# The control has no restart, so the signal must arrive.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
sleep 600 &
target_id=$!
health_deadline_seconds=60 job_timeout_seconds=120
start_job job.log --nodes 3 -- ./program "$target_id"
wait_until_healthy 3
if [[ $mode != control ]]; then
  kill_node 1
  wait_until_healthy 2
fi
touch stop
wait_for_job
cat job.log
kill -KILL "$target_id"
wait "$target_id"
target_status=$?
if [[ $mode == control ]]; then
  ((job_status == 0 && target_status == 143)) || finish_test 1 "BUG: the signal has not arrived"
  finish_test 0 "PASS: the signal has arrived"
fi
grep -q 'which is not its child' job.log || finish_test 2 "NOT REACHED: the restored rank has sent no signal"
((target_status == 137)) || finish_test 1 "BUG: the restored rank has signalled another process"
finish_test 0 "PASS: the signal was not sent"
