#!/bin/bash
# Stops node 1 for half of each second, while its rank waits at a barrier and the job has a spare.
# With `run.sh control` that rank works like the others.
source "$(dirname "$0")/../support/common.sh"
is_waiting=1; [[ $mode == control ]] && is_waiting=0
build_program "$source_directory/program.c"
job_timeout_seconds=120 start_job job.log --nodes 3 --spares 1 --workers 3 --max-replay-time 8 -- ./program "$is_waiting"
wait_until 30 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
group_id=$(cat run/node-1.pid)
while kill -STOP -- "-$group_id"; do sleep 0.5; kill -CONT -- "-$group_id"; sleep 0.5; done &
wait_until 40 grep -q "moving the shards of node 1" job.log || { cat job.log; finish_test 2 "NOT REACHED: no withdrawal began"; }
wait_until 30 grep -q "node 1 stays out" job.log || { cat job.log; finish_test 1 "BUG: node 1 did not withdraw within 30 s"; }
finish_test 0 "PASS: node 1 has withdrawn"
