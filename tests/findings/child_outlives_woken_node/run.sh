#!/bin/bash
# Node 1 is paused until rank 1 has restarted elsewhere. When it wakes, it learns of its eviction before its event loop
# runs. The child of its old worker must end. With `run.sh control`, the node's event loop is not delayed.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/../k07_evicted_rank_writes_files/program.c" -o program

job_timeout_seconds=150 start_job job.log --nodes 3 --restart phases -- ./program child
health_deadline_seconds=40
wait_until_healthy 3
node_id=$(cat run/node-1.pid)
child_id=$(pgrep -P "$(pgrep -x program -P "$node_id")") || finish_test 2 "NOT REACHED: rank 1 has no child"
kill -STOP -- "-$node_id"
wait_until 40 grep -qx 1 ticks.log || finish_test 2 "NOT REACHED: rank 1 did not restart"
# The initial thread runs the event loop. On one processor, SCHED_IDLE lets the node's other threads precede it.
processors=$(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status)
[ "$mode" = control ] || { taskset -acp "${processors%%[-,]*}" "$node_id" >/dev/null; chrt --idle -p 0 "$node_id"; }
kill -CONT -- "-$node_id"
sleep 0.1
chrt --all-tasks --other -p 0 "$node_id"
taskset -acp "$processors" "$node_id" >/dev/null
wait_until 40 grep -q 'node 1 joined' job.log || { cat job.log; finish_test 2 "NOT REACHED: node 1 did not rejoin"; }
wait_until 10 test ! -e "/proc/$child_id" || finish_test 1 "BUG: the old worker's child still runs after its node has rejoined"
finish_test 0 "PASS: the old worker's child has ended"
