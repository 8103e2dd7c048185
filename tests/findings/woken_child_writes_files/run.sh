#!/bin/bash
# Node 1 and its processes are paused until rank 1 has restarted elsewhere. A child of the old process appends to a file.
# With `run.sh control`, a thread does so instead.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/../k07_evicted_rank_writes_files/program.c" -o program
writer=child
[ "$mode" = control ] && writer=thread

start_job job.log --nodes 3 --restart phases -- ./program $writer
health_deadline_seconds=30
wait_until_healthy 3
group_id=$(cat run/node-1.pid)
kill -STOP -- "-$group_id"
wait_until 30 grep -qx 1 ticks.log || finish_test 2 "NOT REACHED: rank 1 did not restart"
kill -CONT -- "-$group_id"
sleep 1
stale_count=$(sed -n '/1/,$p' ticks.log | grep -c 0)
((stale_count == 0)) || finish_test 1 "BUG: the old $writer wrote $stale_count lines after the first of its successor"
finish_test 0 "PASS: the old $writer wrote nothing after the restart"
