#!/bin/bash
# Stops node 1 for half of the time, while its rank waits for a lock and the job has a spare.
# With `run.sh control` that rank waits at a barrier.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
start_job job.log --nodes 3 --spares 1 --workers 3 -- ./program "$mode"
wait_until 30 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
group_id=$(cat run/node-1.pid)
while kill -STOP -- "-$group_id"; do sleep 0.3; kill -CONT -- "-$group_id"; sleep 0.3; done &
wait_until 30 grep -q "moving the shards of node 1" job.log || { cat job.log; finish_test 2 "NOT REACHED: no withdrawal began"; }
wait_until 10 grep -q "node 1 stays out" job.log || { cat job.log; finish_test 1 "BUG: node 1 did not withdraw within 10 s"; }
finish_test 0 "PASS: node 1 has withdrawn"
