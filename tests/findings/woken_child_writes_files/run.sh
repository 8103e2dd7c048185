#!/bin/bash
# Node 1 and its processes are paused until rank 1 has restarted elsewhere. A child of the old process appends to a file, so
# the job must be unverified. With `run.sh control`, a thread does so instead, which must write nothing more.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/../k07_evicted_rank_writes_files/program.c" -o program
writer=child
[ "$mode" = control ] && writer=thread

start_job job.log --nodes 3 --restart phases -- ./program $writer
health_deadline_seconds=30
wait_until_healthy 3
wait_until 30 test -s ticks.log || finish_test 2 "NOT REACHED: rank 1 did not write"
group_id=$(cat run/node-1.pid)
kill -STOP -- "-$group_id"
wait_until 30 grep -qx 1 ticks.log || finish_test 2 "NOT REACHED: rank 1 did not restart"
kill -CONT -- "-$group_id"
wait_until_healthy 3
touch continue
wait_for_job
cat job.log
stale_count=$(sed -n '/1/,$p' ticks.log | grep -c 0)
if [[ $writer == child ]]; then
  ((job_status == 1)) && grep -q 'has finished, but the result of rank 1 is unverified: a child' job.log ||
    finish_test 1 "BUG: the old child wrote $stale_count lines after the first of its successor, and the status is $job_status"
  finish_test 0 "PASS: the job is unverified"
fi
((stale_count == 0 && job_status == 0)) ||
  finish_test 1 "BUG: the old thread wrote $stale_count lines after the first of its successor, and the status is $job_status"
finish_test 0 "PASS: the old thread wrote nothing after the restart"
