#!/bin/bash
# The node of a rank that waits for a lock is drained. That rank's new node then crashes, so it continues from the
# checkpoint inside its wait. Another drain follows while all ranks contend for one lock.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
job_timeout_seconds=150 health_deadline_seconds=100
start_job job.log --nodes 5 --workers 5 -- ./program
wait_until 40 grep -q WAITING job.log || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
find_node() {
  tidemark status --run-directory run --json |
    python3 -c "import json, sys; print(next(rank['node'] for rank in json.load(sys.stdin)['ranks'] if rank['rank'] == $1))"
}
drain_node() {
  timeout 30 tidemark drain --run-directory run --node-index "$1" || { cat job.log; finish_test 1 "BUG: node $1 was not drained"; }
}
drain_node 1
wait_until 30 find_node 1
kill_node "$(find_node 1)"
wait_until_healthy 3
touch continue
wait_until 30 grep -q ACQUIRED job.log || { cat job.log; finish_test 1 "BUG: rank 1 did not get its lock"; }
drain_node "$(find_node 1)"
touch end
wait_for_job
cut -c 1-250 job.log
((job_status == 0 && $(grep -c 'WAITING\|ACQUIRED' job.log) == 2)) || finish_test 1 "BUG: status $job_status, or repeated lines"
finish_test 0 "PASS: the waiting rank has moved, and the result is exact"
