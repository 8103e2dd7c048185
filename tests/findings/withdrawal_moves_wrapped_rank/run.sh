#!/bin/bash
# Stops node 1 for half of the time, in a job with a spare. Each rank's wrapper creates a file after
# the program. With `run.sh control` the wrapper has nothing left to do.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/idle_steps.c"
command='./program && touch done.$TIDEMARK_RANK'
[[ $mode != control ]] || command='exec ./program'
job_timeout_seconds=150 start_job job.log --nodes 3 --spares 1 --workers 3 -- sh -c "$command"
health_deadline_seconds=60 wait_until_healthy 4
group_id=$(cat run/node-1.pid)
for ((pause_count = 0; pause_count < 50; ++pause_count)); do
  grep -q "moving the shards of node 1" job.log && break
  kill -STOP -- "-$group_id"; sleep 0.3; kill -CONT -- "-$group_id"; sleep 0.3
done
# A fix may keep the node or its rank, so the withdrawal need not finish.
wait_until 20 grep -q "node 1 stays out" job.log
touch stop
wait_for_job
cat job.log
grep -q "evicted node" job.log && finish_test 2 "NOT REACHED: a node was evicted"
((job_status == 0)) || finish_test 1 "BUG: a job without a failure has exited with $job_status"
finish_test 0 "PASS: the job has exited with 0"
